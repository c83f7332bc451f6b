# A test of closing passed by luck

**Found by** `ClosingTest`, which began to fail when reads gained one request. That changed every later draw of the simulation's dice.

**How it showed.** With four writers of three files a commit and no pause, the index was not ready after 10 simulated seconds. The second payment left 1,041 files, and a cut allows 1,024.

**Cause.** The test wanted debt to come faster than it is paid, and also to stay under the bound. Whether it did depended on the seed's latency. Before the change, the same case failed for seeds 3 and 6 of the first six, and the test ran only seed 4.
The system did what the manual says: while files come faster than workers index them and the debt is over the bound, the build waits.

**Fix.** The case is replaced by one in which each commit is larger than the last and each run is delayed, so every payment leaves more debt than it found, far below the bound. It has the same assertions and limits, and runs six seeds. The case with one file and no pause runs three seeds instead of one.
We thought of taking the cut after the first payment, which would have passed seed 4, and nothing else spoke for it.

**Cost.** None.

**Test.** `ClosingTest.theBuildEndsThoughEachPaymentLeavesMoreDebt`.
