# A Delta table at level 4 confused two spellings

**What happened** (`following/73`). The removal of `depot%3DLHR/a.parquet` took `depot=LHR/a.parquet`, which to Delta is another file. The table lost that file's rows.

**Cause.** [The fix](an-older-delta-table-confused-two-spellings.md) needs level 5, and a cluster could be held below it.

**Half of a fix.** [No table runs below level 5.](../decisions/one-feature-level.md) That ends it for removals that come once the table has its exact spellings.

**Still open.** The follower learns those only after it has reached the source's current version. So a removal that its first catching up after the upgrade meets is still followed by the old rule. The first port of the script committed the removal just after the upgrade, and passed or failed by that race. It now commits it while the node is stopped.

**Test.** In `following/73`, release 0.5.0 now follows the table at level 4, and this release meets the removal. `StartingLevelTest` covers the refusal of lower levels.

## The first fix passed by a race

We had thought that raising the level was enough, since a follower at level 5 learns the exact spellings. But it learnt them after it had caught up, so commits from during the outage were still read by the old rule. The script passed only when the old node had not yet stopped following, and failed every time once that race was taken out.
The follower now learns them at the version that the table has, before it goes on. So no commit is read by the old rule, and `mayMeanAnotherSpelling`, which sent doubtful ones to a full comparison, is deleted. The test is `following/73`.
