# A time gave an unpublished snapshot

**Found by** an outside test of followed tables. `at_time` gave a branch's rows from before it was published, and missed commits that were rolled back or expired while Tidemark was down.

**Cause.** The follower walked the current snapshot's parents, gave each its own time, and recorded no gaps.

**Fix.** It follows the source's log of snapshots. One that came beneath another gets that one's time, so only its id finds it. The recorded parent is now the snapshot that was current before, or -2 after a gap, and a time just before a gap is `expired`.
Asking the source's log at each read would have lost the times that the source has expired and the table still has.

**Cost.** Snapshots that were rolled back are followed too. A time before a rollback that 0.3.0 recorded is `expired`.

**Test.** `FollowTest.aTimeGivesTheSnapshotThatWasCurrentThen`.
