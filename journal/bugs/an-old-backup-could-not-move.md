# A backup of several stores from 0.3.0 could not move

**Found by** a test of the fix in [a copy of the main store](a-copy-of-the-main-store-deleted-live-files.md).

**How it showed.** The originals were lost, and a node on the restored stores was told to use the lost log store.

**Cause.** A move needed a record of an owner, and 0.3.0 wrote none.

**Fix.** With no such record, a store may move if the old one is gone, retired or out of reach. While it is there, the refusal names the step to take.

**Limit.** A main store on which only 0.3.0 has run cannot be told from its copy. So it moves too, if a node is given a copy of a further store while it cannot reach the original.

**Test.** `TenancyTest.storesThatNameNoOwnerMoveOnlyOnceTheOriginalsAreGone`.

**Cost** (by reading, not timed). A few requests to the old stores, at the first start of a move.
