# fastparquet's values were cut at a slash

**Found.** A tester of query engines read this in the code. `N/A` came in as `N`.

**Cause.** fastparquet escapes nothing, so the value becomes two folders, and the second was taken for a plain one.

**Fix.** Its footer names the partition columns. A folder beneath one of them that is not another is refused. Joining the folders was dropped, because `http://a` has lost a slash by then.

**Cost.** The note `pandas` of a footer is parsed.

**Test.** `ImportedValuesTest.aValueThatFastparquetSplitAtASlashIsNotCut`, on a file that fastparquet wrote.

**Left.** A slash at the very end of a value leaves no trace.
