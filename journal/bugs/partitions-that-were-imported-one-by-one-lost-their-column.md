# Partitions that were imported one by one lost their column

An outside review found it. A table takes no values from above its folder, and nothing noticed that they differed.

**Fix.** The table notes a digest of each such value, and refuses an import with another. The first import cannot be told from one below `env=prod`. A table of an earlier release has no such note, so the path of its first file stands in while it has that file.

**Test.** `UnclearInputTest.partitionsThatAreImportedOneByOneDoNotLoseTheirColumn`.

**A plain folder hid the level.** An outside test of the command imported `region=uk/2027-01-09/` and then `region=fr/2027-01-09/`, and one row replaced the other. So did one `write` of both. A plain folder was taken for the top of a table, so nothing above it counted.
In a keyed table every level with no column now counts: an import with another value is refused, and so is a write whose files share a key across them. A table with no key keeps the old rule, since it loses no row.
A job that imports `run=7/out/` and then `run=8/out/` into a keyed table must now add the column or use `write`. The test is `ImportedValuesTest.aPlainFolderHidesNoLevelFromAKeyedTable`.
A tester of that fix found that `write` shared the import's stricter rule, and refused partitions below `run=7/out/` and `run=8/out/` that had no key in common. It compares keys instead (`ImportedValuesTest.aWriteTakesDistinctKeysFromPartitionsBelowTheFoldersOfTwoRuns`).
