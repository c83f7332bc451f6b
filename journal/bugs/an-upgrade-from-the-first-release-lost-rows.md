# An upgrade from the first release lost rows

**Found by** an outside test of upgrades.

**How it showed.** 0.1.0 was stopped in the middle of a round of settling. After the next release's first compaction, 700 rows were 444.

**Cause.** That round left files that were folded beyond the log's instant. Compaction took them as settled, and recorded their copy as settled only as far as the log. The keys of their own commits were still in the tail, and superseded the copy's rows.

**Fix.** `Tail.isLevelWithLog`: a file may be compacted exactly when no commit of the tail lies between its instant and the log's, in either direction. The plan and the swap both ask it. No record changes.

**Cost.** Such files wait for one round of settling. Rows that an earlier release has lost this way do not come back.

**Test.** `CompactionPlanTest.filesThatAnInterruptedRoundOfTheFirstReleaseFoldedWaitForTheirOwnCommits`.
