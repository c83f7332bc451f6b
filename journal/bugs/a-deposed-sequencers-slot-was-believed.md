# A deposed sequencer's slot was believed after a boundary was lost

**Found by** the simulation, with seed 88, once other changes had shifted its schedule. A server got `damaged` for good: "it does not continue the slot before it".

**Cause.** A lost boundary is noticed by a checkpoint whose slot is gone. Here the trim ended at the new sequencer's fence, slot 146. The deposed one woke, and put its own slot 146 and a checkpoint of 145. The log then looked untrimmed.

**Fix.** The slot before the checkpoint's must be there too. A deposed sequencer writes only one slot before it finds out.

We first made the trim's own check as strict. That broke the mending of a lost boundary, which must find the *earlier* trim, so only readers use the new rule.

**Cost.** One more request in that check. If two checkpoints are one slot apart, a server that has paused loads the newer one where it could have read the slot.

**Tests.** `LostObjectsTest.aDeposedSequencersSlotAndCheckpointHideNoTrim`, and seed 88 in `SeedsTest`.
