# A large merge put off erasure

**Found by** reading the code, during the fix for [a build's runs](a-build-restarted-the-erasure-clock.md).

**How it showed.** In the simulation each large merge took a fifth of `erase_seconds`, and a file expired just after one had begun. Its index entries were still there a whole period later. The data file itself stayed until the merge ended.

**Causes.** A merge keeps the entries of files that expire while it runs, yet its run is stamped at its end. The rewrite began a whole period after that, and took as long again.
Also, a round of cleanup waited for each rewrite that it had begun, and deleted nothing meanwhile.

**Fix.** A run with expired entries is rewritten after half the period, which leaves the other half for the two merges. In the background, cleanup only records a large rewrite, and the job that resumes merges does it.

Stamping the run with its merge's start lost: no record holds that time, and it would leave no room for the rewrite. The stated time now holds while a merge takes under a quarter of the period, which is 2.5 days by default.

**Cost.** A run that keeps gaining expired entries is rewritten every five days, where it was every ten.

**Tests.** `ErasureDuringAMergeTest` has one for each cause. A first version slowed the merge by refusing its puts, and missed the second cause, since a failed attempt frees the round.
`ErasureAfterABuildTest` now allows half a period, or it would pass without its own fix.
