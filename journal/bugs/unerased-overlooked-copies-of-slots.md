# `unerased` overlooked copies of slots

**Found by** an outside test of the core on MinIO. A server was killed in a purge, after the log's slots were deleted and before their copies and drafts were. `unerased` then named nothing, though those held the erased key.

**Cause.** `TableLog.holdsOnly` judged the log by its slots, holes and checkpoints. An older checkpoint usually gave such a cut trim away, but this log had none.

**Fix.** A copy or draft below the first kept slot makes `unerased` name the log, and the next purge deletes it. That also names one that lands after a purge.

**Cost.** One more listing for each `unerased` and purge.

**Test.** `LogTest.aCopyOrDraftThatOutlivesItsSlotStillCountsAsPartOfTheLog`.
