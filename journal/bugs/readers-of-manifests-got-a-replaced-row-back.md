# Readers of manifests got a replaced row back

**Found by** an outside test of the manual's caveats, `caveats/35`. A followed source dropped a partition column, and its deletes lost their partition. Scans and plans refused that snapshot, but Spark with `warehouse=manifests` read a replaced row.

**Cause.** A load handed out the source's metadata as it was. Such a client then asks the server nothing more.

**Fix.** A load checks each snapshot of a table that has dropped a partition column. An unsound one gets a manifest list that does not exist, and whose name gives the reason. Refusing the whole load would have stopped reads of the sound snapshots.

**Cost.** The first load of such a table reads the manifest list of each snapshot. Other tables pay nothing.

**Test.** `FollowTest.aSnapshotWhoseDeletesHaveLostTheirPartitionIsRefusedByScansAndPlans` now also reads by manifests, and failed before the change.
