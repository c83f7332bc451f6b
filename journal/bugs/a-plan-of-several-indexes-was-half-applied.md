# A plan of several indexes was half-applied

**Found by** a tester, with `queries/05`.

**How it showed.** A request for four indexes of a followed table got 404, and built the first and the last.

**Cause.** The plan counted its ids on from the first. Where that crossed into the instants that are kept for the source's snapshots, each id moved to the same free one, and those indexes replaced each other. The plan's shared instant could also be a snapshot's name.

**Fix.** From level 7 the record is `stepwise`: each index takes the next free instant, and the last is the plan's. A record without that mark is replayed as before, since logs and nodes of 0.6.0 have applied it so. Below level 7 the sequencer refuses a plan that would cross, before it records anything.

**Test.** `SnapshotInstantsTest.eachIndexOfAPlanGetsAnInstantThatIsNoName` plans at each instant around the end of a block, with both kinds of record.

**Cost.** One field at level 7. During an upgrade, a plan of n indexes is refused at n - 1 of 2,048 instants, and only if the source has rested for about 2,000 records.
