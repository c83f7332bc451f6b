# A dead row stopped an Iceberg import

A tester's table was partitioned by a text of over 16 characters, and had one delete by position. Its import failed with "Index 0 out of bounds for length 0" (`tools/06`).

**Cause.** Bounds are cut at 16 characters, so the import read the rows to check them against their partition. The reader gives a dead row with no values, and this caller did not expect one. The other callers of `rowsSkipping` do.

**Fix.** Dead rows are passed over.

**Test.** `RegisterTest.aDeletedRowNeedNotAgreeWithItsPartition`.
