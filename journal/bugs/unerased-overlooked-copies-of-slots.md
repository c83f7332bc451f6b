# `unerased` overlooked copies of slots

**Found by** an outside test of the core on MinIO. A server was killed in a purge, after the log's slots were deleted and before their copies and drafts were. `unerased` then named nothing, though those held the erased key.

**Cause.** `TableLog.holdsOnly` judged the log by its slots, holes and checkpoints. An older checkpoint usually gave such a cut trim away, but this log had none.

**Fix.** A copy or draft below the first kept slot makes `unerased` name the log, and the next purge deletes it. That also names one that lands after a purge.

**Cost.** One more listing for each `unerased` and purge.

**Test.** `LogTest.aCopyOrDraftThatOutlivesItsSlotStillCountsAsPartOfTheLog`.

## A slot that landed after its trim

The same tester delayed one put of a slot. The server went on by its repeat, the row was purged, and then the first put brought the key back. `unerased` named nothing, since that slot by itself erases nothing, and the later ones that did were gone.

**Fix.** The log counts as clean only if its slots are unbroken and reach the oldest checkpoint. A sequencer also deletes a slot whose slow put has landed below the boundary.
We did not make the trim wait for that put, as it does for drafts, since one lost request would then hold up cleanup in every kind of store.

**Cost.** One look at the boundary after a put of over 300 ms.

**Test.** `LogTest.aSlotThatLandsAfterItsTrimStillCountsAsPartOfTheLog`, and `StalledPutTest.theFirstOfTwoPutsOfASlotIsDeletedIfItLandsAfterThePurge`.
