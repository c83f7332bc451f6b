# Trino's insert starved on a busy table

**Found by** an outside test of [the guard for unreported scans](an-unreported-scan-let-an-insert-replace-a-row.md).

**How it showed.** At S3's delay, an `INSERT` of a new key took 3 to 42 s beside 7 commits a second, and failed after 106 s beside 20.

**The cause.** A statement's append landed only if no commit at all came between the server's comparison of keys and its slot. That already held for a `MERGE`, and the guard brought it to every `INSERT`. We had tried it only on a folder, where such gaps are common.

**The fix.** The commit says up to which instant its keys were compared, and the sequencer compares their hashes with those of later and queued commits (`UnwrittenKeys`).

**The cost.** The sequencer holds the statement's hashes. The old rule, which can starve, still applies below level 5, while a deletion by condition runs, and beyond 8 million rows. By reading, a deletion is missed if all of it runs while the commit's thread stands between its last check and the queue. Most of this was [fixed later](a-statement-passed-a-late-deletion.md).

**The test** is `UpkeepTest.aCommitThatWantsItsKeysUnwrittenPassesCommitsOfOtherKeys`.
