# A build waited for a cache's memory

**Found by** an outside test of damage. Lookups filled a cache of half the heap, and a build that needed one page of 56 MB then retried "other work has the memory" for ever, on an idle node.

**Cause.** `HeapRoom` looked at the heap in use, and nothing made the cache give way.

**Fix.** If a collection leaves no room, the process's read caches are emptied, and it looks again. That serves every user of `HeapRoom`, such as compaction and imports.

**Cost.** In that case lookups start with a cold cache, and there is a second collection.

**Test.** `HeapRoomTest`, in a process with a small heap.
