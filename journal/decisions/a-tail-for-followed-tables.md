# A tail for followed tables

This is the durable side: what is recorded of a source's commit, and how its deletes are settled. Reads that run ahead of the record have an entry of their own. The first design, which was not built as it stood, is in 8071e242.

## The problem

On the customer's table under upserts, a fresh lookup took 4 s against 0.3 s on an imported table, and failed with no worker. A trace showed rounds of 1.6 s, of which a read waited for three or four. A round read manifests and footers, probed the key's index, stored vectors and wrote a record, all through workers.
It could not begin until that index was built, so a build ended with a backlog: the job took 24.7 s against 13.5. At 240,000 files, two minutes after `follow` no index had been planned, since the first round was reading all the table's keys.

The roofline of a record is six requests in turn: catalog, manifest list, manifests, footers beside delete files, our own objects, and the slot. None of them needs an index. Finding the dead rows costs a probe for each key, whenever it is done.

## The design

| Step | Who | What |
| --- | --- | --- |
| `EvidenceReader` | Any server | Reads one commit: what changed, the footers, the deleted keys and positions. The node's cache keeps it. |
| `PlainSteps.next` | Pure | Turns the state and that evidence into a record and its objects, as far as the steps are *plain*. |
| `Recorder` | The sequencer | Stores the objects and their twins at once, and records. The pin is taken beside the reads. |
| `WorkerDeletes` | Workers | The same kind of record for one step that is too large, or may bring a row back. |
| `Settling` | Workers | As for an own table, with one pass for each set of key columns. |

**Equality deletes** become a commit of the tail, with one part for each delete file. A part's `DeleteScope` has its columns, sequence number and partition, and the range of file ids that existed then.
**Position deletes** and deletion vectors already name their rows, so they go straight to the delete log. A shard stores the number of the step in place of an instant, and the record fills in the instants.
So nothing is stamped before its record has a place, and the follower no longer guesses an instant up to a million ahead.

A take-in records its first deletes in the same way. So a table can be read at once, each delete file is read by one task, and no build waits for anything. Settling begins no read of all keys while an index for them is being built, unless the tail has 40 million keys or half of what a server may hold.

## Choices

Only the chosen options were built, so the others were judged by reasoning.

| Question | Chosen | Rejected |
| --- | --- | --- |
| A source's compaction writes files with old sequence numbers | The deletes that still apply are recorded again, for just those files. | Starting such a file further back in the tail, as the first design had it. The tail lasts seconds and a compaction minutes, so the keys would be gone. |
| Where the keys lie | In our own key sets, which the tail, settling, cleanup and repair already know | Naming the source's delete files saves one request. But every server would decode Parquet, and the source may delete them first. |
| Position deletes | The delete log | Whole vectors need the old vector and an instant, and race with folding. As keys in the tail, a plan would have to hash every position of a file. |
| A comparison of a whole snapshot, while there is a tail | Its tasks apply the tail themselves, in slices of bounded size. So does the census. | Settling first. Settling asks the follower why a file is missing, so each could wait for the other. |
| The sequence number of a probed file | Sent with a run's list of files, which workers keep: 12 bytes a file | A table of all files in every task is a pass over the table in each round. |
| An index on part of the key, as Flink's keys have the partition columns too | The probe takes the hash of that part, and the doubt has the digest of the whole key. An index that gives over 8 hits a key is passed over for the term. | Reading all keys |
| A sorted index on the key | It no longer helps. Rounds without a hash index are rare now, where they came with each commit. | Keeping a second kind of probe |
| Level 5 | `Level5` writes whole vectors, and confirms the hits of a hash index at once. | With only a scan it was 150 lines shorter, and landed so at first. But a large table would have stopped following for the whole of a rolling upgrade. |

## What it gained

These are single runs of `interop/bench pace --store-delay`, on four cores of a busy machine that also ran the source's writer. No answer was wrong and none was refused. Fresh lookups still waited for the record, so these are the gains of the durable side by itself.
Release 0.5.0 was not run beside them. It had a lag of 1 to 7 s at half the first load, on the customer's wider table.

| Load | Result |
| --- | --- |
| 120,000 upserted keys a second on 20 million rows, for 80 s | A lag of 0.9 s at p50 and under 1.8 s at p99, in each quarter. At most 1.9 million keys were unsettled. The nodes used 2 cores. A fresh lookup took 1.0 to 1.3 s at p50. |
| One commit that deletes 20 million rows by key | Recorded after 7 s, and settled after 59 s. The slowest fresh lookup took 9.4 s, and the slowest that allowed a lag 2.2 s. |
| A Delta table with 67 commits a second, for 40 s | Kept up with, at a lag of 2.6 to 3.5 s at p50 and 5 s at worst, on one core. |

**Not shown.** Requests rose from 240 to 360 a second during the first run, and no run was long enough to show where that ends. Seventy million keys did not fit the disk. By extrapolation they are recorded in 25 s, and settled in 205 s on those four cores.
Of the 52 s of settling, dealing the keys took 12, probing 17, merging the log 11, and the sequencer's reading it back and making spares 11. Only the last does not spread over more workers.

## Wrong guesses

The simulation found the first three.

- A followed file's entries were erased up to the horizon unless the log had doubts, since all other deletes went straight into vectors. They no longer do. Verification then found entries of rows that it took to be erased.
- A lookup took a row in doubt to have the sought key, to spare a hot key the read of its dead versions. That needs the row to have the key's hash, which a hit on part of the key does not show. A lookup of two keys lost a live row.
- When the level rose during a round, its vectors had consecutive instants and its snapshots got computed ones.
- Reading on the sequencer lost a property of tasks: one that hangs is given to another worker. So a step that has not been read in 4 s goes to a worker.
- We expected to delete 1,000 lines. The old pipeline went, but release 0.5.0 may still send three of its tasks, and the package is as long as before until `Level5` goes.

## What keeps each old property

| Gone | Kept by |
| --- | --- |
| A table lacks its first deletes until an index is built | No new table does. One that is stored so begins again at its snapshot, with the same file ids: `anInstantThatAnEarlierReleaseLeftWithoutItsDeletesIsNeverRead`, and the mutations `follow-first-deletes` and `follow-new-beginning`. |
| `noScanBeginsByItselfWhileTheIndexIsBuilt` | `snapshotsAreRecordedDuringABuildAndNoScanBegins` |
| `withNoBuildTheFirstDeletesComeSoonAndAtOnceForARead` | `aTakeInLeavesTheKeysForTheBuildToRead` and `withNoIndexUpkeepSettlesByReadingTheKeys` |
| `aFileKeepsItsLoggedFirstDeletesWhenALaterBatchGivesItAVector` | Only folding gives an old file a vector now. `aFirstSnapshotWithVeryManyDeletesKeepsThemAll` has the same table. |
| Few hits are confirmed at once beside a covering index | They are at the next upkeep: `aCoveringIndexHasFewDoubtsConfirmedAtTheNextUpkeep`. |
| A source counts as written while its follower waits | A follower never waits, so its snapshots tell. |
| The mutation `follow-doubts` | `doubt`, since the probe is now the same code |
| The mutation `follow-hot-keys` | `follow-hot-floor` and `follow-hot-debt`. A hot key's only memory is now its floor. |

The new rules have the mutations `tail-*`, `follow-removed-positions` and `follow-vector-rows`.
