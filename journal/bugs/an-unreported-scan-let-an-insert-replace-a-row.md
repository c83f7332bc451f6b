# An unreported scan let an insert replace a newer row

**Found by** an outside test of clients, with Trino behind a proxy.

**How it showed.** An insert-only `MERGE` replaced a row that another writer had just committed, when one connection broke. With our plugin on our own catalog, an `INSERT ... WHERE NOT EXISTS` did so with no fault.

**The cause.** The only evidence that a reader of manifests had read was its report of metrics. That is sent once, its failure is ignored, and it is not sent when an index gives the rows.

**The fix.** A missing report proves nothing now. A statement counts as having read what it began from (`Append.unreportedReads`), unless it has `warehouse=writers`, or is Spark's and must ask the server for its plans. Two things tell where it began.

- Trino builds its snapshot in a transaction on the table that the statement loaded, and builds it again if the table has moved on. The first attempt's manifest list is still in the store during the commit, and has that load's instant. That is exact for any number of statements at once.
- Spark loads the table again before its first attempt. So a cookie keeps the instant at which the session last opened the table or committed.

| Option that lost | Why |
| --- | --- |
| Count each load as a numbered scan | It changes the spec's id for Flink and Kafka Connect too, which cannot be told from Trino at a load, and which commit in another session than they write. Joining old scans would also fail threads that each write a key of their own. |
| Keep every opening that no scan explains | Each `DESCRIBE` would fail a later `INSERT`. |
| Let the plugin use no index on our own tables | It mends one of the two routes, and costs the index. |

One case is left, by reading. Spark reads manifests, its report is lost, and another thread of its session opens the table or commits between the rival's commit and the statement's.

**The cost.** A plain `INSERT` of such an engine into a keyed table looks just like one whose report was lost. So it reads the keys of the commits since it began, and fails if one of them is its own. For Spark with its table cache, that counts from when it cached the table. A later attempt costs one more read.

**The test** is `ReadThenAppendTest.anEngineThatPlansForItselfMayHaveReadThoughNoReportCame`, with `eachOfTrinosStatementsIsJudgedFromItsOwnStart`.
