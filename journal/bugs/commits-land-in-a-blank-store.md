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

**Cost.** On S3, one more `HEAD` for each slot and for each reading of the log, with no more round trips. Each of the other writes takes one or two more in turn, those of a build's workers too. A commit with parts in a main store beside a log store takes one more. A name that does not exist takes two more for each look. Folders pay nothing.

**Tests.** `BlankStoreTest`. `SeveralStoresTest` now counts the looks at the log's store apart from the others.

## A swap between two requests

That fix let a commit's looks run beside its other requests, to keep its two round trips. We reproduced what was left with a proxy before two MinIOs, which led one unbroken stretch of requests to the empty one. The stretch ended at the next look for the claim.

| The stretch began with | Before | After |
| --- | --- | --- |
| The put of a slot | 200, and then `damaged` for a missing slot | 200 after a new term, with the row |
| The upload of a part | 200, and then `damaged` for a missing file | 409, and a whole table |

**Cause.** A sighting of the claim says nothing of a request beside it, or before it. A commit also skipped the claim for parts in the log's store, since no record can be written there while it is blank. But the right bucket can be back before the record.

**Fix.** A write is proved by two requests in turn: a look for the claim, and then a read of the object. If the write went to the empty bucket and the claim was seen after it, the right bucket is back, and the read fails. Only a second swap to the same empty bucket passes that.

- A commit looks for the claims of all its parts' stores before it reads them. So does the check of a job's output.
- The sequencer looks for the claim after a slot's put, and then reads the slot back, before it notes or witnesses it.
- A reader that has found new slots reads the last one again after the claim. It could else keep a slot that was never acknowledged, and later fence after it.

This holds for every endpoint but AWS's own. There a bucket's name is its identity, and nothing leads it elsewhere and back.

One listing could show the new slot beside the one before it, in one round trip. We did not take that, since a listing can take minutes where nothing else does.

**Cost** (counted, not timed). On such a store a commit takes three more requests in turn, one of which runs beside the copy's put on MinIO. A locked step takes up to two more, and a read that finds new slots one more. AWS and folders pay nothing.

**Left** (by reading). A reader that finds no new slot in the empty bucket, and then the claim in the right one, is stale for that read. One that finds a copy there calls the log `damaged`. The first slot and the catalog entry of a new table are not read back.
A script led a reader's requests to the empty bucket from its look for a slot until its look for the claim. None of its reads was stale, also with the sequencer frozen. In a trace the reader read the log's end again after the claim, and we did not find out why.

**Tests.** Three more in `BlankStoreTest`, with the mutations `slot-after-claim`, `read-after-claim` and `part-after-claim`. Random seeds take these paths where they have several stores that lock names.
