# A filter on an earlier snapshot met today's partitions

An outside test of query engines renamed columns of a followed, partitioned table. Spark's time travel then gave 1 of 8 rows, or failed.

**Cause.** Iceberg Java tests a plan's filter against each file's partition, and binds its names to today's schema.

**Fix.** If the filter has a name whose meaning has changed since the snapshot, files are sent under a spec with no fields, for which the client tests nothing (`HiddenPartitions`). A file that lacks one of its partition's columns is refused.

**Cost.** Such a plan reads the footers of files in identity partitions. A partitioned source that has renamed or dropped a column is served with one more spec, so Spark tests every condition itself. A client that loaded the table before the rename fails on that spec until it loads it again.

**Test.** `FollowTest.aFilterOnAnEarlierSnapshotIsNotTestedAgainstTodaysPartitions`.

Leaving the condition out of the plan would suit Spark, but `IcebergGenerics` applies only what it is sent.
