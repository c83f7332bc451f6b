# A deletion's new vector was in no account

**Found by** reading [an earlier fix](checking-a-vector-held-its-rows.md). `KillMatches` held a file's old vector, its matches and the new vector, and counted each of the first two only while it read it.

**Fix.** The task keeps all three in one room until its pack is written. The new vector is charged as it grows, since it can be far larger than both parts if their instants alternate. One of over a third of the heap, which that worker could not read again, is `too_large`.

**Test.** `DeletionVectorTest` holds the charge to the vector's size. No run showed an exhausted heap before the fix.

**Cost.** One more pass over a vector's blocks for every 524,288 rows.
