# Flink trusted a key at a snapshot with duplicates

**Found by** an outside test of the manual's caveats (`caveats/21`).

**How it showed.** After the duplicates of a large import were mended, `GROUP BY id` at the import's snapshot gave two groups for one id.

**The cause.** The key was served once the latest rows were distinct, and engines apply it to every snapshot.

**The fix.** The note of distinct keys has the instant of its proof. The key is served once no snapshot from before the last write up to that instant is retained.

**The cost.** If anyone wrote between a large import and the count of its keys, Flink's upserts wait for the retention, or for `clean --retain`. Notes from before feature level 5 have no instant, and are trusted as before.

**The test** is `DuplicateKeysTest.aLargeImportIsInDoubtUntilACountFindsNoDuplicate`.
