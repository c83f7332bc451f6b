# A damaged checkpoint stopped a whole log

**Found by** a tester of the operator's tools. A bit flipped in the newer of two checkpoints, and after a restart every request of the table got `damaged`, though the older checkpoint and all later slots were there.

**Cause.** Loading knew only the newest checkpoint.

**Fix.** It replays the slots from the checkpoint before, and believes the result only if they reach the damaged one. Just starting from the older one would give an old state if the log had been trimmed and its boundary lost.

A second tester found two gaps. A table's first checkpoint was never replayed past, since the oldest one passes for a trim. And `clean` took a damaged checkpoint at the log's head for written, and trimmed behind it. One that is already there is now read, and replaced if it is damaged.

After a `clean` or a quiet hour there is only one checkpoint, since the older ones hold erased values. That one has no stand-in. A damaged boundary is not passed over either: a node that guessed it too high would then trim without raising it. The runbook has a row for each.

**Cost.** None.

**Test.** `LostObjectsTest.aDamagedCheckpointIsMadeUpForOnlyByTheOneBeforeAndEverySlotBetween`, and the case of a damaged first checkpoint.
