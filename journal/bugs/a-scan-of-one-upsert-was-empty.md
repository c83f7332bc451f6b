# An incremental scan of exactly one upsert was empty

**Found by** reading Iceberg's planner, and then shown with Flink by an outside test.

**How it showed.** Flink's default start is the latest snapshot, inclusive. On a keyed table the job ran and gave no rows, until the next commit's barrier failed it.

**Cause.** The scan passes over an `overwrite`, and its barrier is the parent, which an inclusive start leaves out.

**Fix.** Such a reader has seen no earlier row, so the commit's own rows are the whole answer. Java clients now see an upsert as an `append`, and barriers still stop every longer range. With no manifests the scan fails.
One unreadable `overwrite` stands before the latest upsert, for readers that look for one and then read the whole table.

**Cost.** For Java clients, a load of a keyed table looks once at the dead rows of each new snapshot that has manifests, or else writes one small list for it. Their table `snapshots` says `append` for upserts.

**What remains.** An incremental scan applies no deletes, so a commit that deletes or replaces a row of its own would give a dead row. If it has manifests it stays an `overwrite`, and its scan is empty (`known-bugs/iceberg/30`).
These ways to fail that scan were thought through from Iceberg's planner, and not built:

| Option | Verdict |
| --- | --- |
| A manifest or a file that only that scan opens | It opens a subset of what a full scan opens. |
| Two snapshots, with the readable one last | Flink starts at the last, and gets nothing from that. |
| No summary, on which the scan throws | Flink's writers throw on it too. |
| Another id for the barrier at each load | It stops only Flink, and takes a new metadata file for every load of an idle table. |
| Listing a copy of the live rows as the added file | It would be right, but a load would rewrite a commit of any size, and erasure would have another holder. |

**Test.** `IncrementalReadTest.aReaderThatStartsAtAnUpsertGetsItsRows`, and the keyed table with no manifests there. Both failed before the fix.

**Later.** That gap was [removed](guards-for-iceberg-clients-failed-open.md).
