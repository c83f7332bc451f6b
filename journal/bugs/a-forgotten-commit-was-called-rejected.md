# A forgotten commit was called rejected

**Found by** a tester of the store's side, in a history check on MinIO with several stores (seed 7), on cores so busy that one writer heard nothing for 70 s.

**How it showed.** A commit of a file succeeded, and its reply was lost. A repeat that came after the table's `request_seconds` got `invalid`: "The same commit was rejected before ... Nothing was changed". The right answer is `expired`, which says that it may have committed. A writer that believed the message and wrote the rows to a new file would have added them twice.

**Cause.** While a file's receipt is in the table's state, a late repeat ends with `expired` before anything is recorded. Once the receipt was in the archive, the same error was taken for that of an unusable commit, and a rejection was recorded. The first late repeat still got `expired`, and the next was told of the rejection.

**Fix.** `Commit.reject` records nothing for `expired`. No record is needed, since every later copy expires too. A sequencer of 0.6.0 has the same code as before this fix.

**Test.** `ReceiptArchiveTest.aForgottenCommitIsNotRecordedAsRejected`, which failed without the fix. On a real node, with `receipts_per_run=2` and `request_seconds` of 2, the second repeat showed it.

**Cost.** None. By reading, a repeat that meets a damaged run of the archive is still recorded as rejected.
