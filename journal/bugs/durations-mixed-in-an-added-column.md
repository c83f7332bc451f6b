# Durations mixed in a column that was added

**Found.** A tester of the fixes to values added a column to a table of 32 files, and wrote one second to it in two units. Both writes passed.

**Cause.** The table's earlier unit was sought in its 32 oldest files. If none had a value, it counted as unknown, and nothing was ever recorded.

**Fix.** The 32 newest files are asked too. If none of them has a value either, the offered unit is recorded.

**Cost.** Up to 64 footers, once. If only files in the middle of a large table hold durations, of an earlier release, the recorded unit may differ from theirs.

**Test.** `ImportedValuesTest.aColumnThatIsAddedToManyFilesIsHeldToItsFirstUnit`.
