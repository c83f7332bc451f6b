# Commits land in a blank store

Reading [the fix for a blank data store](a-compaction-lands-in-a-blank-store.md) (`caveats/12`) showed that a commit did not look for the claim of a main store beside a separate log store. To reproduce that, we led an address to an empty bucket for 3 s under a writer. Fifteen commits were acknowledged, and lost once the right bucket was back.

The same run lost 13 commits with the log store swapped, and 11 with a cluster's only store. We had believed that no record can be written while the store of the log is blank. But an empty bucket takes any slot, and has no boundary to object.

**Fix.**

- A commit looks for the claim of every store of its parts, other than the log's.
- The sequencer looks for the claim of the log's store beside each slot's put, and again after a put of over 300 ms. Without it, its term ends.
- A reader of the log looks for it beside the boundary. It would else believe the slot that the sequencer had left there, or take the empty log for one that has ended.
- `ClaimedBucket` lets any other write of a table, a checkpoint or the catalog succeed only between two sightings of the claim. That covers what a sequencer writes itself, such as receipts and moved keys.
- A main store beside a log store now doubts that an object is missing, as data stores do.
- A test of this fix (`b2/01`) got an empty list of tables, and 404 for existing ones. So every bucket now has that doubt about the names in the catalog, and about files.

**Left.** A commit's looks run beside its other requests, to keep its two round trips. A swap that falls in the milliseconds between them still passes. A store that restarts with a blank disk takes longer than that.
One more look after the put would not do, since the right bucket may be back by then. It takes three requests in turn: the put, a look for the claim, and a look for the slot. Only a second swap to the same empty bucket could pass those. That would give a commit four round trips, and has not been built.

**Cost.** On S3, one more `HEAD` for each slot and for each reading of the log, with no more round trips. Each of the other writes takes one or two more in turn, those of a build's workers too. A commit with parts in a main store beside a log store takes one more. A name that does not exist takes two more for each look. Folders pay nothing.

**Tests.** `BlankStoreTest`. `SeveralStoresTest` now counts the looks at the log's store apart from the others.
