# A purge advised compacting a followed table

**Found by** an outside test of erasure. For a source's file with deleted rows, the report said to run `compact --purge`, but Tidemark never rewrites a followed table's files.

**Cause.** The advice was the same for all tables.

**Fix.** For a followed table it says to have the source rewrite the file and expire its old snapshots, and then to purge.

**Test.** `DeltaFollowingTest.deletedRowsAreForTheSourceToErase`.
