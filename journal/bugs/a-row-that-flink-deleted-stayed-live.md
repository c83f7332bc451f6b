# A row that Flink deleted stayed live

**Found by** a tester, with `suspects/07`. In one checkpoint Flink inserted version 5 of a key, deleted it, and inserted version 1. Under `latest_by` the deleted row was live, and the new one was ignored.

**Cause.** `KeyDeletes` dropped a delete by position whenever the key came again, since the later row would supersede the deleted one. Under `latest_by` an older row does not.

**The difficulty.** In upsert mode, a late event makes the same two rows and the same delete by position, and there the newer row must stay. Only the equality deletes differ. Iceberg's writer deletes a key by position if the checkpoint has a row of it, and otherwise by equality, and an upsert is such a delete and then a row.

| Events | Equality deletes | Right outcome |
| --- | --- | --- |
| Insert 5, delete, insert 1 | 0 | 1 |
| Upsert 5, upsert 1 | 1 | 5 |
| Upsert 5, delete, upsert 1 | 2 | 1 |
| Delete, upsert 5, upsert 1 | 2 | 5 |

**Fix.** With none the delete counts, with one it is an upsert's, and with more the commit is refused. All this applies only if a deleted row is newer than every later row of its key.

| How the delete counts | Verdict |
| --- | --- |
| As a delete of the key, between the two rows | Parts cannot lie inside a file. It would also remove a newer row from another writer. |
| As positions in the commit, which the sequencer ignores | It needs a new field and level, and so would leave the bug in a cluster that is being upgraded. |
| **The server's copy of the file leaves the row out** | Chosen. The server copies a client's files anyway. |

**What stays unknowable.** A writer that is not in upsert mode, and deletes a stored row before insert 5, delete, insert 1, makes exactly the files of two upserts. They are taken for those.

**Cost.** Under `latest_by`, a commit with deletes by position copies its files after the keys have been read, and not beside that. A refused commit stops its Flink job.

**Test.** `StreamingWriteTest.underLatestByADeleteByPositionCountsUnlessItIsAnUpserts`.
