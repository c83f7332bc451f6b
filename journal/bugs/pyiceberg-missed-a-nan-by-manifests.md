# PyIceberg missed a NaN by manifests

It was left open by an earlier fix. With planning off, `kg is nan` found nothing in an appended file that held 2.5 and NaN. A plain table in PyIceberg's SQL catalog gave no row either.

**Cause.** Arrow takes equal bounds for the only value of a row group.

**Fix.** PyIceberg does not hand its filter to Arrow if a file has deletes. Its manifests give such a file a delete of the position after its last row (`PythonGuards`).

**Cost.** One small object for each such file and hour.

**Test.** `test_manifests_lead_to_a_nan_that_statistics_hide` in `interop/pyiceberg`, which also counts the rows and reads them with Polars.
