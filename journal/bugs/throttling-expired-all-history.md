# A plain repair expired all history during throttling

**Found by** an outside test of the repairs of damaged objects. Reads of one sound vector got `503 SlowDown` for 25 s. `repair` made it again and expired a week of instants.

**Cause.** Ten seconds of failed reads, which are enough for upkeep, also allowed a step that cannot be undone.

**Fix.** A plain `repair` replaces no vector while the store merely fails to give or denies one of these objects. It names them. Throttling does not count as a failure at all.

**Cost.** A vector on a bad sector needs `--give-up`.

**Test.** `UnreadableObjectTest.aPlainRepairExpiresNothingForAVectorThatMayComeBack`.
