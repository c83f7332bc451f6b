# Flink's files hide its deletes

**One wrong answer is now a refusal, and the other refusal is open.** A tester of [the fix for deletes by position](a-row-that-flink-deleted-stayed-live.md) ran ten changelogs through stock Flink, each in one checkpoint, on a table with `latest_by`. Two things showed. In each, two changelogs that need different outcomes make the same files.

## A deleted row stayed (`late/90`)

The table has version 1, and Flink is not in upsert mode.

| Changes | Right outcome |
| --- | --- |
| Update to 5, delete, insert 3 | 3 |
| Update to 5, late update to 3 | 5, as with a checkpoint between the two |

Both give one equality delete, the rows 5 and 3, and a delete of the first by position. Both got 5, as in 0.6.0.

Such a writer can be told from one in upsert mode, since its equality deletes hold whole rows. That does not tell these two apart. Counting the delete by position would lose the newest event of the second, and with a stored version 4 it would leave that row, which is neither the last nor the newest. We first held back from a refusal, which stops such a job when a key has an update and a late one in one checkpoint.

**Fix.** That commit is now refused, since a deleted row is worse than a stopped job. `warehouse=upserts` says that the older row is a late update, as it already did for a key with no stored row, and the restored job then commits. A job with real deletes must give the new row a greater version. The test is `StreamingWriteTest.underLatestByAnUnclearChange…`, and `late/90` now takes that refusal for right.

## An ordinary job is refused (`late/91`)

In upsert mode, a commit is refused if it has two equality deletes of a key and a newer row before an older one. That needs no delete in the job's input. If the planner cannot see that the input's key is the table's, it adds a step that turns each retraction into a delete. So a late update stops such a job, which committed on 0.6.0. With `table.exec.sink.upsert-materialize` set to `NONE` it commits, and the error and the manual now say so.

A job with real deletes and late events has no such way round. Accepting its commit would bring the wrong answer back, so the refusal stays. The order of other keys in the data and delete files sometimes bounds where a delete came. That was not built, since it decides nothing for a checkpoint of one key.
