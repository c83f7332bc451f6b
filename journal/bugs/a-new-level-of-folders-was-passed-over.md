# A new level of folders was passed over

**Found.** A tester of query engines read this in the code. It was false for the table's folder, which was already refused, and true when the new folder or its files were named, as a shell's `*` does.

**Cause.** Only levels inside the named folder were compared with the columns.

**Fix.** `PathLevels` also refuses an unknown level beneath a known one, unless the table's earlier files have it. Refusing all of them would stop writers that always had such a level.

**Cost.** A commit with such a level looks through the table's files in memory.

**Test.** `ImportedValuesTest.aNewLevelOfFoldersIsNotPassedOverWhenItsFilesAreNamed`.

**Left.** Once compaction has replaced all partitioned files, nothing shows that a level is new, and named files pass.
