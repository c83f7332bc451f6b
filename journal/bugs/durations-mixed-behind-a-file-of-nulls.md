# Durations mixed behind a first file of nulls

**Found by** an outside test of imports.

**How it showed.** A folder went into an existing table. Its first file had only nulls in a column of durations, and the next two had milliseconds and nanoseconds. One second read as 1000 and as 1000000000.

**Cause.** A table with no recorded unit asked only a commit's first file whether there were durations.

**Fix.** It asks every file.

**Cost.** The server reads one more footer for each further file of a commit of `files`, 32 at a time. It already did for files with values in their paths.

**Test.** `ImportedValuesTest.aFirstFileWithNoDurationHidesNoOtherFilesUnit`.
