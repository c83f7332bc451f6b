# A replaced source failed its indexes for good

**Found by** a tester of Iceberg clients. Spark's `CREATE OR REPLACE TABLE` turned `postcode` from int into string. Its indexes failed, and so did each new one for an hour.

**Cause.** A replacement keeps field ids by name, whatever the type. A build covers every retained file, and read the replaced ones in the new type.

**Fix.** When a task or a read fails on a file that the source has removed, and that file's footer does not fit today's columns, the instants that had it expire. This is the path that deleted files already take.
Expiring at the change of schema itself would have raced with the build that the change starts, and would be missed across a takeover.

A second tester showed that a footer can fit while the values do not: a partition's `abc` was read as Base64 once its column was binary. So the follower now also expires the earlier snapshots as soon as it has
followed a change of type that is no widening (`FollowTest.aReplacementThatRetypesAColumnExpiresTheSnapshotsBeforeIt`). A takeover between those two steps leaves only the first guard.

**Cost.** The history before such a replacement, which could not be read in that column anyway.

**Test.** `FollowTest.indexesOutliveAReplacementThatRetypesTheirColumn`.
