# A followed table differed from its source

**Found by** outside tests of Delta tables, of the manual's caveats and of what we assume about catalogs.

| Script | Cause | Fix and cost | Test |
| --- | --- | --- | --- |
| `lakes/02` | Following took `Zürich` and `Z%C3%BCrich` for one file. Delta's readers, and our own check, take them for two. | Actions are matched by their escaped text, whose hash is in a file's spelling. | `DeltaFollowingTest.aRemovalWithOtherEscapesRemovesNothing` |
| `lakes/08` | A user's note named `timestamp` replaced the commit's time. | The first field of the name counts, and only if it is a number. | `aUsersNoteDoesNotMoveACommitInTime` |
| `lakes/09` | Once the followed commit was cleaned away, the next was applied to it unchecked, though the log had been put back. | The whole version is compared then, which costs one list of files. That also makes it safe to accept the new id of a replacement (`lakes/04`). | `aLogThatWasPutBackAndThenCleanedIsComparedWhole` |
| `lakes/10` | Two entries of one path each got both deletion vectors. | That version is refused, and the error names the file. Delta's protocol forbids such a log. | `aFileThatIsListedTwiceWithTwoVectorsIsRefused` |
| `caveats/07` | A transaction stamps its snapshot before it commits, so one time gave two answers. | A read of a time beyond the last snapshot's notes that time, as on our own tables, and later snapshots count as later. It costs one more look and one record, and needs level 5. | `FollowTest.aTimeKeepsItsSnapshotThoughATransactionWasStampedBeforeIt` |
| `assumptions/11` | The request to a Hive metastore never named the chosen catalog. | It does. No real metastore was tried. | `HiveMetastoreTest` |

A new spelling would unmatch every escaped path that a table already has, and the mending would index them again and expire its history. So at first only tables whose following began at level 5 got it. [Older ones](an-older-delta-table-confused-two-spellings.md) came later.
For `caveats/07` we considered the time of the last look that lacked a snapshot. That would move nearly every snapshot away from its own stamp.
