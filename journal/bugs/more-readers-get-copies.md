# Three readers got wrong rows where copies were affordable

**Found by** outside tests of clients (`caveats/18`, `iceberg/31`, `iceberg/known-07`).

**How it showed.** PyIceberg with `warehouse=plain` found nothing by a path's column that it did not select. Spark with `warehouse=streams` missed a NaN in one file of 257. `IcebergGenerics` with `caseInsensitive()` swapped two columns.

**The cause.** Each guard was withheld as a whole where its refusal would have hit a right reader. The second also counted all imported files against the limit of copies, and not those that mislead.

**The fix.** A copy is right for every reader, so all three now get copies, and none is refused. Up to 4,096 files are judged. A query of `_file` or `_pos`, and `warehouse=files`, keep the real files.

**Beyond 256 such files or 64 MiB the faults stay**, and the three scripts now show that. The client would time out waiting for the copies. A refusal needs a request that differs from a right reader's, and there is none: the first two send only a load, and the third [asks as Flink does](icebergs-generic-reader-swapped-columns.md).

**The cost.** Spark and Flink wait once for copies of small imports whose columns are in another order. A Java reader of manifests has each server read the floating-point columns of up to 4,096 files once.

**The test** is `ManifestReadersTest`, with `test_plain_manifests_lead_pyiceberg_to_a_path_column_that_is_not_selected`.

**What lifting the limit would take.** A load copied 58 MiB of an import in 1.8 s, on three busy cores. By extrapolation a terabyte would hold every such load for nine hours, and double the table, also for the queries that are right today. We did not build that. The generic reader is now [stopped in another way](icebergs-generic-reader-swapped-columns.md) if it has a plan.

**Later.** The readers that were still misled [are now refused](misleading-files-were-served-when-too-many-to-copy.md).
