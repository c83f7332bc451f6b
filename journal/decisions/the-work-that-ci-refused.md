# The work that CI refused

The work that ended at 7c1b0321 never landed, because a history check with a lost store saw [a build's progress go back](../bugs/a-lost-store-set-a-builds-progress-back.md). Its commits are gone, but its tree was kept, and 0273521e holds all of it.
Entries of that time name commits such as 750b2c5e, which are not in this history.

We kept its fixes, its tests and its shorter manual. Its changes for speed had met no outside test, and some of them touch what makes a read fresh, so the commit after 0273521e takes them out again.

| Taken out | Its account |
| --- | --- |
| Flink's batches of an eighth of the waiting keys | [Flink's lookup join](flinks-lookup-join.md) |
| Spark's scan for a frequent value under `LIMIT`, and its delete files spread by data file | [The Spark extension](spark-extension.md) |
| A queued lookup that goes by another read's look at the log, and a panel that seeks leases early | [Lookups under ingest](lookups-under-ingest.md#a-kill-at-peak-load) |
| A writer's look at the table that asks the store beside the panel | [What slow commits wait for](what-slow-commits-wait-for.md) |
| Fewer threads after a takeover | [Idle tables rest](idle-tables-rest.md#threads-after-a-kill) |
| Guessing a file's manifest by its place | [Files in packed pages](files-in-packed-pages.md) |
| Following a folder's links once for each list of files | [An import keeps its footers](an-import-keeps-its-footers.md) |
| A limit on second copies of slow tasks | [Runs at scale](../runs/scale-0.5.md) |

The refactorings into `StorageTask` and the proofs of expiry stay, since the follower's fixes rest on them. So does the pause before a follower's first comparison, which is in the same code, and the counting of a commit's checks as a write in flight, which serves the promise about commit latency.
