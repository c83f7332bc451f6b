# A failed index kept the value of a path

**Found by** a tester of the fixes to erasure. A build failed on the deleted `customer=NAME/a.parquet`. After the file was given up, a purge named nothing, and the index's reason still had the name.

**Cause.** The report did not look at reasons.

**Fix.** It names such an index, and says to drop it.

**Cost.** None.

**Test.** `ErasureTest.aFailedIndexThatQuotesAPathIsNamed`.
