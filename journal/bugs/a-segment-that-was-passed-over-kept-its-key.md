# A segment that was passed over kept its key

**Found by** a tester of the log (`terms/01`, `terms/02`). A sequencer was deposed just after a checkpoint, and its next slot landed afterwards. A purge named nothing, and the erased address could be read from that slot.

**Cause.** The segment was empty at the takeover, so no fence named it, and trims followed only the fences. The sweep looked only for slots, and only among the first 1,000 names.

**Fix.** A sweep destroys the key of every older segment, and goes on until an earlier sweep's mark. `unerased` names the log while such a key is left. This needs no new level. [The decision](../decisions/late-puts-that-have-no-key.md) has the options.

**Cost.** A table's first sweep lists all its lasting names once, and `unerased` makes one more listing.

**Test.** `TermsTest.aSweepDestroys…`, and the mutation `passed-over-swept`.
