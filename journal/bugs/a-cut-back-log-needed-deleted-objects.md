# A log that was cut back needed objects that cleanup had deleted

**Found by** an outside test of the runbook's recovery from a lost slot.

**How it showed.** The state before the lost slot named a deletion vector that cleanup had since deleted. Giving that up undid a delete from before the slot.

**Cause.** Cleanup relied on one copy of the slot that had made an object needless.

**Fix.** A background sweep that has anything to delete first writes a checkpoint of its state. Slots up to there are no longer needed, and every later state has all its objects. This covers data files and keys as well as vectors.

**Rejected.** Waiting for the next regular checkpoint would put off erasure by up to an hour. Searching the store for the newer vector would mend only vectors, and only until cleanup took that one too.

**Cost.** Up to one more checkpoint in each round of cleanup, which is every two minutes, and up to two in each term's first seconds. For 850,000 files one takes [1.8 core-seconds](../decisions/checkpoints-and-listings.md). Not timed again.

**Limits.** If the checkpoint cannot be written the sweep goes on, since a full store must be cleaned. For that reason a requested `clean` writes its checkpoint just after deleting. The loss of a slot together with the checkpoint after it is as before.

**Test.** `LostDeletesTest.aLogThatIsCutBackLeadsToNoStateWhoseVectorCleanupHasDeleted`. The simulation never cuts a log back, so the rule has no mutation.
