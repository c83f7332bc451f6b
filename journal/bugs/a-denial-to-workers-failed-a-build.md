# A brief denial of the cluster's own store failed a build

**Found by** reading the fix in [a brief denial failed a build](a-brief-denial-failed-a-build.md), and shown in the simulation.

**Cause.** A worker reports such a denial as `invalid`, which a build bore for only 10 s.

**Fix.** It gets the same minute with no progress as a denial of the lake. It still fails the build after that, so that a missing permission gives a reason and not a silent wait.

**Cost.** A build with a missing permission fails after a minute, not after 10 s.

**Test.** `UnreadableObjectTest.aBuildOutlastsABriefDenialOfTheClustersOwnStoreToItsWorkers`.
