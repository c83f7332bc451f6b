# A Delta log that was cleaned during `verify` was called damaged

**Found by** the history check on a folder, once in 20 runs. `verify` gave `damaged`, and named commit 7 of the source's log.

**Cause.** A comparison first plans which files of the log its shares will read. The source then wrote the checkpoint of version 8 and deleted the commits before it. That version was still there, so the failure was not taken for an expiry. A look at the log had been guarded against this race, and a comparison had not.

**Fix.** Planning has the same guard as a look. If a share fails and the plan has since changed, the error is `unavailable`, which clients and the background comparison repeat. A listing of the source's files goes the same way. It costs one more listing after a failure.

**Test.** `DeltaFollowingTest.aCleanupOfTheLogDuringAComparisonIsNoDamage`.
