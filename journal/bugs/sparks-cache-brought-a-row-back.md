# Spark's cache brought a deleted row back

**Found by** reading. After `CACHE TABLE`, a statement rewrites rows with no scan, so [its mark](../decisions/what-a-statement-has-read.md) showed no read, and it brought back a row that had been deleted since. Its requests [are those of a query and a plain `INSERT`](statements-whose-reads-leave-no-trace.md).

| Option | Verdict |
| --- | --- |
| A note from our connector | Stock Spark would keep the fault. |
| Count every scan of the session | One query would make each later append read all the keys that died within the retention, and refuse each such key. |
| Count the session's last scan | A cached frame can be older than another query. |
| Put the last commit into the mark | Trino's users share a session, and Spark's cached table would be refused twice. |
| **Count every scan since the session's last commit or refusal** | Chosen. Spark empties its cache of a table when it commits to it. |

One more cookie holds the number of that scan. A job that has not scanned is still never refused, and `warehouse=writers` turns the rule off.

**Cost.** The twin is refused once: a query, another writer's delete, and a plain `INSERT` of that very key. The first append after a query reads the keys that died since.

**What stays.**

- Rows from a checkpoint or from the driver outlast a commit, and a cache can outlast the retention. Another thread's commit also ends the doubt for a statement that is under way.
- A Spark that plans for itself shows its scan only by a report. If that is lost, its requests are those of a job that only writes, which must not be refused. So no rule of the server can serve both. `caveats/98` shows it.

**Test.** `ReadThenAppendTest.sparkMayHaveCachedAnyScanSinceItsLastCommit`, and `iceberg/99` with real Spark.
