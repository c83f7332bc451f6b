# A follower guessed what its source still had

**Found by** the history check, which failed two runs in three, and by outside tests: `lagging/01`, `lakes/11`, `record/02`, `caveats/26`, `assumptions/03` and `assumptions/04`. A later test broke [the first fix](a-late-follower-skipped-whole-snapshots.md) with a whole version between two vacuumed ones, and with a new property after a cleaned log.
Each time a version that the source still served was `expired` for good. In `assumptions/04` a build hung instead.

**Cause.** Versions were given up for what had happened to other versions, or to Tidemark itself.

| Route | Now |
| --- | --- |
| After a hole, Delta offered only its last versions. In a folder it did not see past the hole. | The log is listed, and every version from the first complete checkpoint is offered. |
| An unsupported protocol hid all versions but the last. | Only those that had it are left out. |
| A failure dropped later versions untried, and four failures dropped all but the newest. | `Survivors` reads the changes forwards, and names a missing file for each version that it rules out. Every other one is tried. |
| A full heap, a lost vector, one worker's mount or a denial on S3 counted against the snapshot. | `PassingOver` takes only two things for proof: a file that the sequencer misses too, and content that cannot be honoured. Any other failure of that snapshot must last a minute. |
| A retake, or deferred first deletes, jumped to the current snapshot. | They resume at the table's position. |
| Once the position had left Iceberg's log, its writer's clock chose where to go on. | Ancestry and sequence numbers choose too. |

Missing files are looked at once more before the later snapshot is recorded, since a mount that is away makes them all look deleted. `Presence` is the one place that tells a denial from a missing file, for folders and for S3.

**Options that we left.** Never passing over a failure that is not proved would stop a table for good behind one oversized snapshot, though the manual says to compact the source. A jump to the newest after some tries is the bug itself.

**Cost.** Nothing while no snapshot fails. After a failure there is one HEAD for each file that the pending versions changed, and two lists of files for each version that fails for another reason. Such verdicts are kept while the first failure stands. A snapshot that cannot be followed is tried twice before reads get `not_ready`. One that is too large holds up its successors for up to a minute.

**What the fix broke at first.** A tester found two regressions. Each denied version had its own minute, so twenty of them stopped reads for as many minutes; now one wait serves a whole pass. And a damaged old checkpoint after a hole failed every look; now the next checkpoint is used. Each has a test.

**Later.** A mending and a retake still expired every earlier snapshot. [That and the minute](sound-snapshots-expired-with-a-faulty-one.md) have since changed.

**Tests.** `DeltaFollowingTest.everyWholeVersionIsFollowedHoweverManyBrokenOnesLieBetween` and `afterAHoleEveryVersion…`, `PassingOverTest`, and `FollowTest.aWritersFastClockCostsNoSnapshotAndNoPlan`. The simulation accepted every `expired`, and now demands each version that its source serves. That check first failed four seeds by its own fault: it forgot that `clean` can shorten the retention. The mutation is `follow-every-survivor`.
