# An export in place kept bounds of UUIDs

The first test of that refusal found that it never fired. Iceberg Java can miss rows of such an export.

**Cause.** It asked for the file's trusted bounds, and those of UUIDs never are.

**Fix.** It looks at the footer's statistics, also in nested fields.

**Cost.** None.

**Test.** `ManifestReadersTest.aTableWithAFileThatWouldBeMisreadIsPlannedOnTheServer`.
