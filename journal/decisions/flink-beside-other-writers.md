# Flink writes beside other writers

## The problem

A commit with summary entries of its own was refused after any other commit, so at 6.7 commits a second a Flink job ran out of
retries. On restore it walks up the snapshots to its last checkpoint id, and after 101 other commits found none. And on a table
with identifier fields it writes delete files, which were refused.

## Conflicts and summaries

Flink and Kafka Connect read no rows, and no summaries but their own. So only a commit of the same job can make theirs stale. That
is judged in the state machine, against the job's last snapshot. Other writers with notes stay strict, since nothing says what they read.

| Where the last summary lives | Verdict |
| --- | --- |
| List all retained snapshots | 24,000 an hour at the usual rate, and a savepoint is older than an hour. |
| Copy every job's entries into the current summary | All Flink jobs use the same three names. |
| Make job and checkpoint the request id | A job with a fixed id that starts afresh counts from 1 again, and its commits would vanish as repeats. |
| **Keep each writer's last snapshot in the ledger, and list those at the start of the chain** | No client changes, and no time limit. |

Each restart of a job from a savepoint is a new writer, and every load lists them all, so there is a limit: 512 of each kind. A job that
has been displaced fails and does not duplicate, because the ledger refuses a file that it has taken before.

## Deletes

Equality deletes on the key are our own deletes, as a part before the data files. Position deletes name only rows of the same commit.

| Option for those | Verdict |
| --- | --- |
| Ignore them, since the last row of a key wins | Wrong when a row is inserted and deleted within one checkpoint. |
| Deletion vectors, as an import has | Lookups take the tail's last write of a key for a live row. |
| Rewrite the files without them | Decodes whole rows on a server, for nearly every checkpoint. |
| **Read the keys, and delete those whose last row is deleted in a part after the files** | Needs no new kind of record. |

In upsert mode each key reaches the tail twice, as a delete and as a row. Leaving out the deletes would mean holding a checkpoint's
keys in memory, where now they stream.

Position deletes of earlier commits stay refused. They come from `DELETE` and `MERGE`, and compaction may have moved those rows.
