# A dropped partition column was null

An outside test of query engines dropped a source's partition column. Spark's time travel then gave null for it, and equality deletes on it matched nothing, so overwritten rows came back. Release 0.3.0 gave an error, and the fix of that error caused this.

**Cause.** No client can parse a dropped column's value in a partition, so the plan sent null. Readers take a partition's value in place of the file's.

**Fix.** If the client reads that column, or an equality delete uses it, the file is sent under a spec with no fields (`HiddenPartitions`). It is refused if it lacks the column.

**Cost.** Such a plan reads the footers of those files.

**Test.** `FollowTest.aDroppedPartitionColumnKeepsItsValuesForEarlierSnapshotsAndForDeletes`.

**Open.** In the run with Spark and Flink, the source's next append also merged the old data manifests, and both catalogs then gave the overwritten row. The plan had no deletes. Planning with the dropped column put back into the schema changed nothing, and was undone. A test had seemed to need it, but that test took whichever task came first. [The merge had written those partitions as null](a-source-erased-its-partitions.md).

**Ruled out by reading.** A plan widens a condition on a tiny number, such as 1e-50, to the partitions of zero. A source with such partitions now has the spec with no fields, so Spark tests every row itself.
