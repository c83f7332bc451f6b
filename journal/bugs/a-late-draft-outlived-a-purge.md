# A late draft or copy outlived a purge

**Found by** a tester of the drafts of slots, who held one put for 8 s on MinIO. It landed after a purge that had reported nothing left, and held an erased value in the path of an imported file.

**Cause.** A commit waits only briefly for its draft and its copy, and a trim waited only for holes.

**Fix.** A trim waits for its server's open puts of the drafts and copies that it deletes. A successor cannot know of those, so a server whose put was slow also looks at the boundary afterwards, and deletes what lies below it.

**Cost.** A trim, and so a purge, lasts as long as such a put. A put that took over 300 ms is followed by one more request. No commit waits for either.

**What is left.** A put may land after its sender has died or has given it up. It then stays until the next trim. A successor's purge does not wait for a deposed server's put, which is deleted only once that server sees the reply.

**Tests.** `StalledPutTest.aPurgeWaitsForALateDraftOrCopy` and `aDeposedSequencerDeletesADraftThatLandsAfterThePurge`, with the mutations `draft-awaited` and `draft-forgotten`.
