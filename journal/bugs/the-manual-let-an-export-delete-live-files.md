# The manual let an export delete a live table's files

The manual said to set an export's `gc.enabled` to `true` if nobody had imported it. A tester did so for an export with `--in-place`, and Spark's compaction and expiry deleted the imported files that the live table still read (`tools/05`).

**Cause.** The sentence was written for copies. The exporter's own comment knew that files may be shared.

**Fix.** The step now applies only to copies, and the manual and the command both say that an export in place must keep the property. Iceberg has no stronger means to share files: its own `snapshot` procedure sets the same property.

**Test.** `ExportedTablesTest.anExportInPlaceSaysThatItMayNotBeMaintained`. The tester's script only notices that the advice has changed.
