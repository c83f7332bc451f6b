# `verify` of a large table missed duplicates among upserted rows

**Found by** a review of the journal: [the design](../decisions/verifying-at-any-size.md) left out the files that upserts wrote, since only a fault of settling could put a duplicate there. But that fault is what a verification is for.

**Fix.** It searches all files at every size. The count that a new index records still looks only at imported rows, which is what it claims to count.

**Cost.** Each row whose key was written again, and whose older version is not compacted away yet, has its key read. Memory stays at one batch of suspects. Not timed.

**Test.** `LargeVerificationTest.aDuplicateAmongUpsertedRowsIsCounted` records a round of settling that kills nothing. It replaces `keysThatWereWrittenAgainAreNoSuspects`, which required the shortcut.
