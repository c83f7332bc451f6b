# Moving twins undid a follower's deletes

An outside test of operators' steps (`t-ops/03`) ran `repair` on a followed Delta table whose vectors had both copies in one store, while the source deleted rows. Scans and lookups then gave a deleted row, for good. It came with [the moving of twins](both-copies-of-a-delete-share-a-store.md), and was in no release.

**Cause.** The move recorded its copy of the old vector over the follower's new one. It was meant to give way by the instant through which the file is folded, but a follower advances that only if its source deletes by key.

**Fix.** The sequencer refuses any job's record that would leave a followed file with fewer dead rows. The move then records its other files. The rule lies in the record's `decide`, so it holds at every feature level. It costs nothing.

**Test.** `MovedVectorTest`.

Seeds 16103 and 22218 of 557c6b39 show it too, and pass with this fix.
