# An import believed an export's old key

A tester registered two exports in a catalog. One lost its identifier fields there, and still came back with its key, so later writes would have replaced rows. In the other a floating-point key's column was renamed, and the import failed with "Unknown column".

**Cause.** Since [an export carries `tidemark.key`](an-export-lost-a-floating-point-key.md), an import took that property whenever there were no identifier fields.

**Fix.** With no identifier fields it counts only if it has a floating-point column, which is the one reason for an export to have none. If it names a column that is gone, the error asks for `--key`.

**Tests.** `ExportedTablesTest.aKeyThatWasRemoved…` and `aFloatingKeyThatWasRenamed…`. Both failures were seen on a real node, and the tests were not run without the fix.
