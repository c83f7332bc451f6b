# Spark's other thread hid an unreported scan

**Since 0.6.0** no scan needs to be seen, and this mechanism is gone: an append replaces no row unless its writer has declared upserts. `caveats/91` passes. See [the decision](../decisions/declared-upserts.md).

**Found by** reading [the guard for unreported scans](an-unreported-scan-let-an-insert-replace-a-row.md). A test with Iceberg Java then showed it.

**How it showed.** A session read manifests and sent no report. Another writer committed a key, a second statement of the session committed, and the first then replaced that row.

**The cause.** One cookie said when the session had last opened the table, so each statement moved it for all the others.

**The fix.** The session also keeps the earliest instant that it loaded under each mark, and a statement of Spark is compared from there. Once a commit or a report has shown that the session is Spark's, each new instant gets a new mark. Until then the mark stays, since Flink commits in another session than it writes.

Counting each load as a scan was the first idea. It lost on paper, since an append after a scan must not be overtaken by any commit, and so would starve. Making such Spark plan on the server would have stopped its streams.

Two orders are left, by reading, and each needs the lost report too. A statement can choose its snapshot, and take its mark only after another thread has refreshed the table. Its requests are then those of a plain `INSERT` that began after the refresh. And if a session's first two statements run at once, the refusal of one makes the other look like its second try.

**The cost.** Only Spark that reads manifests of a keyed table pays. It carries up to about 60 more cookies, and a statement fails if its session loads 1,000 further snapshots meanwhile. A session's first statement is compared from its first load.

**The test** is `ReadThenAppendTest.noOtherThreadOfSparkHidesAScanWhoseReportWasLost`, with `SessionReadsTest`.
