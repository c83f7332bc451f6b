# PyIceberg's overwrite of a path's 0 only appended

An outside test of Iceberg clients overwrote `hour = 0` in an imported table. The old rows stayed, and `delete` did nothing.

**Cause.** PyIceberg takes a path's 0 for null. Plans refuse that, but its deletes, overwrites and upserts use manifests.

**Fix.** In PyIceberg's manifests such a file has a delete file that does not exist, and whose name says why (`PythonGuards`). Partitions that the filter excludes are never opened, so appends, `add_files` and overwrites of new partitions work. Releases before 0.11, which scan by manifests, are known by their user agent and get the same. None of those was run.

**Cost.** PyIceberg has manifest lists of its own. An upsert or an early release's scan that opens such a file fails even if it does not need that column.

**Test.** `test_a_change_that_would_miss_such_a_value_fails` in `interop/pyiceberg`.

Statistics for the column would have caught `hour = 0`, but not `hour = 0 and id = 1`. A default of 0 would have turned real nulls into 0.
