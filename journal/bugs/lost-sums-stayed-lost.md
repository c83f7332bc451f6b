# Lost block sums stayed lost

**Found by** reading the fix in [a flipped bit in an import](a-flipped-bit-in-an-import-gave-another-value.md). Answers stayed right, but each node read the whole file for its first row, for good.

**Cause.** Sums were taken only for files that named none.

**Fix.** `repair` checks all stored sums, and each round of upkeep eight at random. Those that are missing or damaged are taken again.

**Cost** (by reading, not timed). Up to eight reads of at most 64 KiB a minute for an open table, and one for each large imported file in a repair.

**Test.** `UnchangedEtagTest.lostSumsAreStoredAgainByARepairAndByUpkeep`.
