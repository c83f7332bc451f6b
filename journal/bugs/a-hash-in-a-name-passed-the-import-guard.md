# A hash in a file's name passed the import's guard

**Found by** a tester of [that guard](files-under-an-iceberg-data-path-were-imported.md).

**How it showed.** With `write.object-storage.partitioned-paths=false`, an import of a table's `write.data.path` took its replaced rows too.

**Cause.** Iceberg then puts the end of its hash before the file's name, which the pattern did not allow.

**Fix.** The pattern allows it. Trino's names still pass, since they look like those of its plain Parquet.

**Cost.** None.

**Test.** `ImportedValuesTest.aFileThatIcebergWroteAwayFromItsMetadataIsNotImported`.
