# Time travel lost rows after a partition column was retyped

**Found by** an outside test with stock Spark.

**How it showed.** A followed table had `bucket(16, code)` on text, and `REPLACE TABLE` made `code` a date. `VERSION AS OF` with `code = '2020-01-02'` then gave no row. With an identity or a truncation it got 500, also in PyIceberg. A filter on any other retyped column failed in Spark.

**Cause.** A replacement keeps the column's id, and often the spec's. Iceberg Java binds a plan's filter to today's type, so it hashed the date and compared that with the bucket of the text. The server wrote the old partition values in today's type.

**Fix.** A name whose type has changed counts as one whose meaning has, and a file that is partitioned by a retyped column is sent with no partition (`HiddenPartitions`). A value is written in its own type whenever that is not today's (`PlannedPartition`).
A Java client that gets no partitions tests every row itself, so its condition on a name with two meanings is no longer refused.

**Cost.** Such a filter prunes no files, and the plan reads the footers of files in identity partitions.

**Test.** `FollowTest.anEarlierSnapshotIsPlannedAfterAReplacementRetypedItsPartitionColumn`. Nine pairs of types and transforms were also run through Spark and PyIceberg, with 21 wrong answers or errors before and none after.

**The server's own planner.** A second outside test found that a filter on a rescaled decimal missed rows while the replaced table was empty, and that PyIceberg got 400 for some types. Iceberg's planner uses a snapshot's own types only if the client asks for them and another snapshot is current.
Such a snapshot is now planned from metadata in which it, its schema and its specs are the current ones (`EarlierMetadata`). That costs a pass over the metadata for each plan. `anEarlierSnapshotsBoundsAndPartitionsAreReadInItsOwnTypes` tests it.

**Left alone.** If an old transform does not fit the new type, as `days` of text, Iceberg cannot load the source at all.
