# A stopping node lost counts of reads

**Found by** a review of the promises, by reading.

**Cause.** Like reads within a second share one line, which a timer writes. A node that was asked to stop did not wait for that timer.

**Fix.** It writes the waiting counts once its HTTP server has stopped. A node that is killed still loses them, but never the first read of a kind, whose line is written at once.

**Test.** `ReadLogTest.aFlushWritesTheWaitingCountsOnce`.
