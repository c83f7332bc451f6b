# Export gave wrong rows with status 0

An outside test of the operator's tools found three cases. A flipped bit in a data file became a wrong value. A manifest list that was cut short became an empty table. `--in-place` named a file whose columns Iceberg's generic reader swaps.

**Cause.** The export copied bytes, believed the manifests, and applied its guards only to copies.

**Fix.** The server sends each file's footer checksum, digest and count of dead rows from the timeline, and `ExportInventory` compares them with what the export reads. Every row is read. Every copy is written anew, which also replaces the old page seal that Polars cannot skip. `--in-place` refuses what a copy would have to mend.

**Cost.** An export decodes all rows, even in place, and a copy encodes them again, four files at a time where it was eight. With a server of 0.3.0, only the set of files and their pages are checked.

**Test.** `ExportTest`.

**Left.** Servers still reuse a damaged manifest for stock readers.
