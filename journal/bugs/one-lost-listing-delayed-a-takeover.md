# One lost listing delayed a takeover

**Found by** an outside test of the log (`log/10`). The sequencer was killed, its successor's listing of the witness got no answer, and commits resumed after 20 s.

**Cause.** A server sent slow gets and stats again, but no listing, and no put but those of the sequencer.

**Fix.** `HedgedStore` now also repeats each listing of the logs, the witnesses, the catalog and the servers, and each put to the catalog, which holds the wake schedule and the panel. It waits 0.4 s, or up to 2 s if many are that slow.
A repeated put-if-absent can lose to its own first copy. Callers already allow for that, since the SDK repeats puts too. Commits resumed after 1.4 s.

**Cost.** Such a request is made twice if it is slow.

**Test.** `WrappersTest.aListingOfALogOrOfTheCatalogIsSentAgainWhileItHangs`.
