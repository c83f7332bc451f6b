# Spark's cached table lacked a partition spec

**Found by** an outside test with stock Spark.

**How it showed.** After a followed source renamed or dropped a column, a filter on it through Spark's cached table failed with "Invalid partition specId".

**Cause.** Such a plan sends files under a spec with no fields, since it looks exactly like time travel. That spec was served only after the change, so a client that had loaded the table earlier did not have it.

**Fix.** Every followed table with partitions is served with that spec. A source that already has it, because it is itself a followed table, does not get a second.

**Cost.** Spark tests conditions on partition columns of such tables itself, and so reads files for a count that partitions alone would give. Files are pruned as before. A client that loaded the table from release 0.3.0 still has to load it again after such a change.

**Test.** `FollowTest.aTableThatWasLoadedBeforeARenameOrADropIsStillRead`.
