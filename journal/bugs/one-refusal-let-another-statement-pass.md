# One refusal let another statement pass

**Since 0.6.0** no scan needs to be seen, and this mechanism is gone: an append replaces no row unless its writer has declared upserts. `iceberg/92` passes. See [the decision](../decisions/declared-upserts.md).

**Found by** an outside test of Trino.

**How it showed.** Two `INSERT ... WHERE NOT EXISTS` chose one snapshot, and another writer committed their key. The first was refused, and the second then replaced the row.

**The cause.** A scan of an outdated snapshot looks just like time travel. So that a restore could commit, one refusal made every later scan of that snapshot count as asked for.

**The fix.** That now holds only from a minute after the refusal, by when the statements that had chosen the snapshot unasked have scanned it. One that waits for longer between the two is still taken for time travel.

Counting the loads of the snapshot lost, since Spark's table cache makes none. Sparing only scans of whole rows lost, since a statement that reads a row and writes it back makes those too.

**The cost.** A restore of rows that its session saw replaced is refused for a minute, and not just once. Reading `table@INSTANT` passes at once, and the refusal says so.

**The test** is `ReadThenAppendTest.aSnapshotThatWasChosenBeforeALaterLoadCountsAlsoAfterAnotherStatementWasRefused`, which used to demand that the second try pass, and `SessionReadsTest.anOutdatedSnapshotPassesForTimeTravelOnlyAMinuteAfterItWasRefused`.
