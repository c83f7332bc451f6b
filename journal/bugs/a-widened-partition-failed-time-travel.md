# A widened partition column failed time travel

An outside test of query engines widened a source's partition column from int to long. Every plan of an earlier snapshot then got 500.

**Cause.** The scan gave values in the earlier type, and they were written in today's.

**Fix.** They are written in their own type. Iceberg Java would parse them in today's, so it gets such files under a spec with no fields (`HiddenPartitions`).

**Cost.** Such a plan reads the footers of those files.

**Test.** `FollowTest.anEarlierSnapshotIsPlannedAfterItsPartitionColumnWasWidened`.
