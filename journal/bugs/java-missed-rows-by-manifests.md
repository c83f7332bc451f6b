# Iceberg Java missed rows by manifests

An outside test found that Spark with `warehouse=manifests` missed a UUID, `-0.0` and NaN in an imported file.

**Cause.** Iceberg Java skips row groups by an order of its own. Only a plan can turn that off.

**Fix.** A load tells Java to let the server plan, in spite of that option, if another writer's file has UUIDs, `-0.0` or NaN (`OddValues`). Metadata tables and Trino still get the manifests.

**Cost.** Such a load reads the floating-point columns of those files once for each server, up to about 67 million values, and assumes the worst beyond that. Spark's streams fail under a plan, so on such a table they need `warehouse=streams`.

**Test.** `ManifestReadersTest.aTableWithAFileThatWouldBeMisreadIsPlannedOnTheServer`.

**What cannot be guarded.** Java before 1.11, incremental scans and `warehouse=streams` make no plan, and manifests are written before any filter is known. A filter can only narrow the files that a reader opens, so no entry can fail for one filter alone.
Refusing all such files would shut those clients out of ordinary tables, and rewriting them would make an import copy its data.

They are as wrong without Tidemark. In a Hadoop catalog, Spark 4.1.4 with Iceberg 1.12.0 gave:

| Table | Condition | Rows | With the condition not pushed down |
| --- | --- | --- | --- |
| `add_files` of Arrow's -0.0, -1 and NaN | `d = 0.0D` | 0 | 1 |
| The same | `d > 5.0D` | 0 | 1 |
| Spark's own insert of the UUIDs `1000...` and `f000...` | `u =` the first | 0 | not run, but a scan has the row |
