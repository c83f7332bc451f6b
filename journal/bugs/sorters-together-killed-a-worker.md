# Sorters together killed a worker

An outside test of indexes found it. A compaction beside three covering indexes with 800 bytes of text ended a worker that had the documented heap.

**Cause.** A sorter may take 400 MiB, which suits one for each slot. But a compaction runs three at once, and quick tasks run beside the slots.

**Fix.** All the sorters of a process share half its heap (`SortShare`). Each asks for what its first keys suggest, and gets what is free, but at least
32 MiB. It never waits and is never refused: with a small share it spills more often, and the parts are merged as before.

A first draft let any sorter grow when memory came free. But the hash sorter sizes its records by the rows that it has reserved for, so only one that has reserved for
all its rows may grow.

**Cost.** While sorters compete, some write their entries twice.

**Test.** `SortShareTest`.
