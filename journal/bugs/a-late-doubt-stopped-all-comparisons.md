# A late doubt stopped all comparisons

**Found by** seed 2768 of f3a16d00, in a full run of the tests. After a mending, the earlier snapshots of a followed table stayed `unavailable` for good.

**Cause.** A second verification reported the same wrong instant after it had expired. Since a2c1bdfe an instant can expire alone, above the horizon, and the check looked only at the horizon. So each comparison tried that instant first, got `expired`, and never came to the snapshots in doubt.

**Fix.** A doubt of an instant that has expired alone is dropped too. It costs nothing.

**Test.** `OutrunFollowerTest.aLateDoubtOfAnExpiredInstantStopsNoLaterMending`.
