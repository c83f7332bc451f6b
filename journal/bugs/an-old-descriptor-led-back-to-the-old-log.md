# A descriptor from a backup led back to the old log

**Found by** a test of the fix in [a copy of the main store](a-copy-of-the-main-store-deleted-live-files.md). No release had it.

**How it showed.** A cluster that had moved lost `layout/descriptor`, which was put back from an earlier backup. The next node took over the old log store, and the right flags were refused.

**Cause.** A move changes the descriptor, and nothing else in the main store told of the move.

**Fix.** A node compares the descriptor with the newest record of `Homes` before it takes any store. If they differ it refuses, and names the right stores. A start with those mends the descriptor, and also finishes a move that was cut short.

**Limit.** If all of `layout/` is replaced by the backup's, the main store looks like a restore of that backup.

**Test.** `TenancyTest.aDescriptorFromBeforeAMoveIsRefusedUntilTheRightStoresAreGiven`.

**Cost** (by reading, not timed). One listing and one read when a node with several stores starts.
