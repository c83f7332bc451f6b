# A partition of NaN could not be planned

A tester of an earlier fix found that Spark failed on `p > 0` for a followed table with a NaN partition.

**Cause.** JSON has no NaN or infinity, and Iceberg Java does not parse the text that it writes for them.

**Fix.** Such a file is sent under a spec with no fields (`HiddenPartitions`). The plan is refused if the file lacks a partition column, or if `_partition` is selected.

**Cost.** A footer for each such file. A source that is partitioned by a floating-point column is served with one more spec.

**Test.** `FollowTest.partitionsOfNanAndInfinityArePlanned`.
