# A test of the migration raced with its read

**Seen.** CI failed once in `StoredTableTest.aCrashInTheMigrationLeavesTheRestToTheNextServer`, for format 1 and two puts. The read that the test expected to wait had been answered.

**Cause.** The test was wrong, and the product right. Two puts are the fence and the record that brings the table to level 5, so the table may be served. The put that dies is the later rise to level 6.
The test looked at the read just as that put died, and usually came before the read's thread. With a pause of 700 ms there, both cases of two puts failed every time, and their answers were of level 5 with all guesses noted. The other four went on waiting.

**Change.** Each case now says whether its puts are enough to serve the table. If they are, the read must succeed with a migrated state. If not, it must have failed by the time that its server has closed. The old test looked once, and so could also have missed a wrong answer that came a moment later.
