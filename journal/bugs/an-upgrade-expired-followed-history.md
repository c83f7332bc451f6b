# An upgrade expired a followed table's history

A tester upgraded a cluster that followed a partitioned table with files from `add_files`. Its earlier snapshots expired, though no value had changed.

**Cause.** Bindings were compared, and not values. Release 0.3.0 stored no constant for a partition column that the file holds.

**Fix.** Where only constants differ, `Rebinding` reads those columns under both bindings. A file that gives the same values stays as it is.

**Cost.** The sequencer reads the partition columns of such files at the upgrade, and at each change of the name mapping.

**Test.** `RebindingTest` and `FollowUpgradeTest`.

**Open.** A file in a null partition is bound by other names, so it still counts as changed.
