# A limit beyond reach hid a build's pace

**Found by** an outside look at the status page. After a limit was raised, it said "at least 15 s left" where 72 s were. A review found that this had got no fix.

**Cause.** A limited build advances in bursts, so its limit stands in for its pace during the first minute. The page kept back the pace that it had seen.

**Fix.** Once it has seen the build advance twice, it shows the time at that pace beside the time at the limit. It costs nothing.

**Test.** `StatusPageTest.aLimitStandsInForAPaceThatHasNotShownYet`.
