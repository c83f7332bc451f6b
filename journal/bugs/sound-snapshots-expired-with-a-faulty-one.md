# Sound snapshots expired with a faulty one

**Found by** reading the code for [an earlier fix](a-follower-guessed-what-its-source-still-had.md), and the last row by an outside test of the core. Each time a snapshot that the source still served was `expired` for good.

| Cause | Fix | Test |
| --- | --- | --- |
| A mending expired everything before it. | It first records that all earlier snapshots are in doubt, and their reads are `unavailable`. Each is then compared, newest first, and is served again or expires. | `DeltaFollowingTest.aMendingExpiresOnlyTheVersionsThatDiffer`, and the mutation `follow-doubted-history` |
| So did taking a file in again, after `repair` or a lost vector. | Only the snapshots that had such a file expire. Removed files count too, or their rows would come back with a lost shard. | `aFileThatIsTakenInAgainExpiresOnlyTheVersionsThatHadIt` |
| Any failure that lasted a minute gave a snapshot up. | It must outlast the retention, after which the snapshot would have expired anyway. | `PassingOverTest` |
| A dropped Delta column that came back wider counted as retyped. | One rule, `SourceHead.keepsValues`, judges every change of type. | `aFieldThatComesBackWiderExpiresNothing` |

Serving the earlier snapshots while they wait for their comparison would have needed no record. But they are likely to share the fault that was just found.

**Cost.** After a mending there is one comparison for each retained snapshot, in turns of ten minutes with pauses as long. A lasting fault that is not the snapshot's own can now hold its successors up for the retention. Below feature level 5, a snapshot still expires with all before it.

**Still so.** While a read waits for the latest snapshot, an earlier one is given up after a minute if the sequencer too is denied one of its files, or if it does not fit the heap.
A file that was written with a wrong key, and since removed, looks exactly like one whose permission comes back in an hour. The first needs us to go on, and the second to wait.
We worked out following the skipped snapshot later, as after a rollback. But the table's latest instant would then go back for a moment, under reads that have just caught up, and all later files would be indexed again.
A snapshot that needs a lost vector also stays expired, though the source could tell its deletes again.

**The simulation** judged a mending by the horizon. It now demands that the wrong instant is refused, ends as `expired`, and leaves no doubt behind. Its auditor reads snapshots in doubt as if they were served.
At first it did not, and seed 58 reported a second history: the auditor's `unavailable` was taken for a failed put, which cost the oracle the rest of a slot.
