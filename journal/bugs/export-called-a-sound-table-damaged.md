# `export` called a sound table damaged

**Found by** an outside test of files and their formats. Release 0.3.0 does the same.

**How it showed.** The export of an import with times in milliseconds, unsigned numbers or another table's field ids ended with status 1, and said that a manifest was missing.

**Cause.** It read the manifest list that Iceberg clients get. That names a missing manifest on purpose, if they would misread a file.

**Fix.** An export that copies says so in its request. If a file would be misread, it gets a list of its own and each file's committed binding, so it reads what a scan reads.
With `--in-place`, or from an earlier release's command, which would go by the file's field ids, the export is refused with the file and the column.

**Test.** `ImportedValuesTest.anExportCopiesFilesThatIcebergReadersWouldMisread`.
