# An Arrow read outlived its caller

**Found by** an outside reading of `BoundedReads`.

**Cause.** A read stopped looking at its connection once it had written a byte, since a failed write would tell. But the first 256 KiB of a reply are held back, and Arrow writes its schema before any row. So a long search went on for nobody.

**Fix.** It looks until a byte has really been sent.

**Cost.** One look at the socket every 250 ms, for a little longer.

**Test.** `HttpServerTest.aReadWithNothingToSendEndsWhenItsCallerLeaves`.
