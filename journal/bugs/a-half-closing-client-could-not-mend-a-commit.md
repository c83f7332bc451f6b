# A half-closing client could not mend a commit

**Found by** an outside test of the manual's caveats (`caveats/41`). After a rejection, each try of that id with other parts got 503.

**Cause.** [The sequencer's memory of rejections](a-half-closing-client-gets-503.md) went by the id, while the ledger's goes by the id and the parts.

**Fix.** Both go by the ledger's name. A copy has the same parts, so it is still turned away. An earlier attempt with other parts may now land after that rejection, as it already could through a proxy. Its client had no answer to it.

**Test.** `RejectedRepeatTest.aClientThatHalfClosesCommitsPartsAfterOtherRequestsWereRejected`. It had demanded the 503 for new parts, and now demands it for the rejected ones.
