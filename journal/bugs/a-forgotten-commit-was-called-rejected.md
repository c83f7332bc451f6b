# A forgotten commit was called rejected

**Found by** a tester of the store's side, in a history check on MinIO with several stores (seed 7), on cores so busy that one writer heard nothing for 70 s.

**How it showed.** A commit of a file succeeded, and its reply was lost. A repeat that came after the table's `request_seconds` got `invalid`: "The same commit was rejected before ... Nothing was changed". The right answer is `expired`, which says that it may have committed. A writer that believed the message and wrote the rows to a new file would have added them twice.

**Cause.** Two places took `expired` for the error of an unusable commit, and recorded a rejection: the server that checks a commit's files, and the sequencer once the file's receipt was in the archive. The first late repeat still got `expired`, and the next was told of the rejection.
The first guess was the archive alone. The control, which archived nothing, failed too, and so showed the other place.

**Fix.** Both ask `Commit.leavesOutcomeOpen`, and record nothing for `expired`. No record is needed, since every later copy expires too.

**Test.** `ReceiptArchiveTest.aForgottenCommitIsNotRecordedAsRejected` has both routes. It was seen to fail for the archive's. On a real node with `request_seconds` of 2, the second repeat showed both.

**Cost.** None. By reading, it remains on servers of 0.6.0, and for a file whose receipt is in the archive if the file is gone or that run is damaged.
