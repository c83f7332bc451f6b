# Builds held memory that was in no account

**Found by** reading. It has no script.

**Cause.** The pages that a sort reads, and the pieces that a worker keeps for its merges, were counted nowhere. So caches and merges took that memory for free.

**Fix.** Both are in the account `BUILD_BUFFERS`. Pages cannot be refused, so others make do with less. Kept pieces are let go, oldest first, when a new one finds no room.

**What remains.** The columns that a build reads ahead have a bound of their own, and are not counted.

**Cost.** A few claims for each file. We did not time them.

**Test.** `KeptPiecesTest.keptPiecesAreCountedAndGiveWayInAFullHeap`.
