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

## Two bugs of this fix

An outside test of the fix found both.

**Snapshots that shared a wrong manifest were still served** (`b3/02`). When `verify` found an earlier snapshot wrong and the latest right, only that one expired, and the one before it went on giving a row that the source lacked.
That branch had relied on an expiry taking all earlier snapshots along. Now any difference first puts every uncompared snapshot in doubt, also those after the wrong one, and also in the comparison that follows an upgrade.
A second pass also forgot that the difference had shown only in a footer. The term now remembers that, and a new term opens all footers.
`SourceClaimsTest.anEarlierSnapshotThatDiffersHasAllOthersCompared` shows the bug. The rule has no mutation, since the simulation puts its difference in the latest snapshot.

**One unreadable snapshot kept all before it in doubt** (`b3/03`). The doubt is one instant that moves back, and it never passed a snapshot with a damaged manifest list. The pause was reset before that step, so the latest snapshot was compared every 2.5 seconds.
Now `PassingOver` judges the failure, as it does while following. The snapshot expires at once if its file is damaged or missing, after a minute if it is denied or too large, and after ten minutes of any other lasting failure, each at the next try.
The latest snapshot must be readable just before, so that an absent mount expires nothing. The pause grows, but a new difference does not wait for it.
Keeping only the unreadable snapshot in doubt would need another stored field, so it stays expired even if its file is restored. The test is `aSnapshotInDoubtThatCannotBeReadExpiresAlone`.
