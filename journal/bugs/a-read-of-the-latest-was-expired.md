# A read of the latest was expired

**Found by** outside tests of following (`following/08`, `leads/06`), and by the simulation's seed 19475 on a table of our own. A scan or lookup that named no instant got 410, which no client repeats.

**Cause.** The server chose an instant, and a cleanup took its files before they were read. Only a lookup with a lag started again.

**Fix.** `LatestRead` reads the first row of any such read, and starts again twice at most. After a row, the error is `unavailable`. Counts and verifications start again as a whole. It costs no request.

**Tests.** `DeltaFollowingTest.aReadOfTheLatestStartsAgainIfAVacuumTakesItsFile`, `OutrunFollowerTest`, and the mutation `latest-starts-again`. The stricter simulation found the bug at its 33rd seed.
