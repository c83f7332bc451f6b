# A first try was taken for a late copy

**Found by** the history check on S3, once in 24 runs of CI's checks on an overloaded machine. A commit of fresh parts got `invalid`, with "The same commit was rejected before". Nobody had sent it before.

**Cause.** The servers were cut off from each other. By reading, the sequencer rejected the forwarded commit and recorded that, and its reply was lost. Before its own second attempt the first server found the record, and took the request for a late copy of itself. A test with one lost reply gave the same error.

**Fix.** Only the first attempt asks the caller for a header. After it, a rejection makes the request out of date, so it gets `unavailable` and still cannot commit. That costs nothing.

**Test.** `RejectedRepeatTest.aFirstTryIsNotTakenForALateCopyIfItsServerMissesTheRejection`.
