# New deletes had their spare in memory

[The fix of `caveats/37`](cleanup-trusted-a-rotten-vector.md) left this, and a story with a restart reproduced it. Both copies of a new vector or shard of the delete log rotted. The sequencer could write them again only from its memory, so only within its term, and only up to 4 MiB. A larger one was not even read before its record. The predecessor stayed in the store, but nothing could use it.

**Fix.** The sequencer reads a new record of deletes back whatever its size, and then writes a spare copy to the store. No state names the spare, so cleanup deletes it with the predecessors, once it has read the successor. If that cannot be read, cleanup or `repair` writes both copies from the spare, even if it was asked to give them up. Servers no longer hold 4 MiB for each table.

Rebuilding from the predecessor would not do, since a deletion by condition records its newest deletes only in the new vector.

**What cannot be fixed.** Once every copy is gone, a table that deleted one row has the same bytes as a table that deleted another. It is `damaged`. The spare is left out if its store is away, and an earlier release's cleanup deletes it unread.

**Cost.** One more put for each such object, before its record. The sequencer reads a large one twice.

**Tests.** `SuccessorsTest.soItIsByTheNextSequencer` and `andByARepair`, and `NewDeletesTest` for large ones.
