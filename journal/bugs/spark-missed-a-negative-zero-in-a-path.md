# Spark missed a negative zero in a path

**Found by** an outside test of inputs.

**How it showed.** Arrow wrote a folder `lon=-0`. Spark's `lon = 0` and `lon >= 0` lacked its rows, although the plan named the file. A followed table's partition did the same.

**Cause.** Iceberg Java tests the plan's filter against the file's partition, in an order that has `-0.0` below 0.

**Fix.** In the filter of such a file, each zero for that column gets the partition's sign (`PartitionZeros`). Sending the partition as 0 would have changed the value that is read.

**Cost.** A copy of the filter for each such file. `IcebergGenerics` now takes the two zeros for equal in partitions.

**Tests.** `ManifestReadersTest.aNegativeZeroInAPathEqualsZero` and `FollowTest.aPartitionOfNegativeZeroEqualsZero`.
