# Restarts kept a client's uncommitted files

**Found by** an outside test of erasure (operator/25).

**How it showed.** With a restart more often than `request_seconds`, an abandoned file never went.

**Cause.** Its age was counted in the memory of one term.

**Fix.** The ages of the 20,000 oldest such files go into the notes that sequencers pass on. They are still monotonic.

**Cost.** Larger notes, and one listing of `incoming/` early in each term.

**Test.** `ShortTermsTest.aClientsUncommittedFileGoesAfterItsPeriodAndNotBefore`.
