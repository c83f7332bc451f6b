# A late follower skipped whole snapshots

**Found by** the history check, with seed 259466. The only worker was frozen for ten seconds, the source expired its old snapshots, and made eight more. A read of one of those got `expired`, though the source had it. No row was wrong.

**Wrong guess.** We took `Lineage` to jump to the current snapshot once its position was gone. It did not. The log had one line, "passes over snapshots", for a manifest list that the round had seen before the expiry.

**Cause.** Three shortcuts each saved comparisons of the whole list of files by leaving out snapshots that nobody had looked at.

| Shortcut | What it lost |
| --- | --- |
| After one failure, the next resumption went straight to the newest snapshot. | Everything since the expiry. This was the case that was seen. |
| All descendants of a snapshot that failed were left out. | After Delta's `VACUUM`, whose log still lists the broken versions, every version but the newest. Found by reading. |
| After a hole in Delta's log, only the latest version was offered. | Every version since the log's checkpoint. Found by reading. |

| Option | Verdict |
| --- | --- |
| Let the judge excuse any snapshot after an expiry | It loosens the check, and the manual promises more. |
| Try every snapshot in turn | A thousand broken versions would cost a thousand lists of 240,000 files. |
| Look at the catalog again after a failure | It is enough for Iceberg, but not for `VACUUM`. |
| **Walk back from the newest while the files that each commit dropped are still there** | Chosen, in `Survivors`. It reads the changes that will be followed anyway, 128 at a time, and makes up to 32 HEADs for a commit that dropped files. |

Nothing is spent unless a snapshot has failed. The old shortcuts remain after four failed tries, since a source that expires faster than a comparison runs would otherwise never be reached.
After a hole, Delta offers its last thousand versions at most, from a checkpoint on, and only those with the latest schema and protocol. The walk also stops at a commit that changes over 20,000 files.

That fix was partial. [A follower guessed what its source still had](a-follower-guessed-what-its-source-still-had.md) replaced its walk and its limits.

**Tests.** `OutrunFollowerTest`, and `DeltaFollowingTest.aFollowerThatAVacuumHasOutrunResumesAtTheFirstWholeVersion`.
