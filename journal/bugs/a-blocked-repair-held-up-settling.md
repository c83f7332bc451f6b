# A repair that could not end held up settling

**Found by** a review of the known limits. With one shard of the record-key index and one data file lost, the shard could not be repaired, and no round ended.

**Cause.** Rounds probed the index while it awaited its repair.

**Fix.** They do without it until then, and so can pass over the file.

**Cost** (by reading, not timed). Those rounds read every key of the table, and are as rare as with no index.

**Test.** `LargeRunTest.settlingGoesOnWhileALostFileHoldsUpTheRepairOfAShard`.

Lookups in the damaged range still fail until the repair. Their entries are nowhere else, so each would need a pass over the table.
