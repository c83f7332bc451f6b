# A name outlives the steps to it

## The problem

A [fresh read](reads-ahead-of-the-follower.md) names the instant of a snapshot S that the log lacks. If the source expired the snapshots before S while the sequencer was down or could not reach it, the follower had to compare S whole, and the name expired. The source still had S.
The simulation's judge allowed for that, which a judge may not.

Three things tied a name to the steps that led to it:

1. Its checksum was chained through the names before it, so nobody could work it out without the expired snapshots.
2. Rows come in the order of their files' ids, and a comparison numbers files in another order than the steps.
3. A file that one step adds and a later one removes takes an id, so even the same order gives other ids. Page tokens, plans and reads under way hold ids.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| A read waits until the sequencer has the evidence in memory, or hands it its own | It narrows the gap. One server that is killed just after its reply still loses the name. |
| A read stores its steps before it answers | Exact, but a write in every fresh read, which the budget forbids. Reads would stop on a full store. |
| Accept any checksum in the right block | A restored source would then always give a lost snapshot's instant to the next commit. |
| Keep the name, and let the order of the new files change | The rows are right, but the manual promises one order for an instant, and a token would skip or repeat rows. |
| Let tokens go on only if their row is in an old file | We took that for safe. But Delta's restore removes a file and adds it again, which the steps number anew and a comparison does not. |
| **Make the name and the order functions of S alone, and translate the ids** | Chosen. |

## What was built

- **The checksum** is of S alone, and the record carries it (`Naming`). PyIceberg takes an expired parent out of its child, so for Iceberg it covers the manifest list and the stamp, and not the whole snapshot. Earlier logs are replayed with the chained one. This is stored format 15.
  The chain had also told two ways to one snapshot apart. Now only a step from a parent to its child is named, and that way is unique.
- **The order** is by commit, and within a commit by location. Iceberg keeps each entry's `file_sequence_number` through merges of manifests, so `PassedSteps` gets the same order from S alone. No read names a step that brings back a file which an unrecorded step has removed.
- **The ids** may differ. Inside the engine such a name therefore stays expired, exactly as before, so no plan and no read under way can mix two numberings. Only a user's read begins again at the recorded instant (`RenumberedReads`), and one that the record overtakes is `unavailable`.
  A token of a named snapshot has a hash of its row's file, by which it finds the new id.

A snapshot gets no such name if its files are now read by other rules, or if one of them had to be taken in again.

## What cannot be kept

Take two histories that the source's cleanup leaves in the very same state, and let every server end after the read. A read makes no write, so the servers that start then have nothing to tell the two apart. Whatever differs between them cannot be given again.

| Lost | The two histories |
| --- | --- |
| The rows, if the source has deleted S | Any two |
| The order, in Delta | Version 1 adds file a and version 2 adds b, or the other way round. Once the log is cleaned up to a checkpoint, nothing says which. |
| The addresses | Step 1 adds a file that step 2 removes, or it does not. The later files' ids differ by one. |

So the name is `expired` in the first two cases, and for a read that asks for addresses. We treat a Delta version whose files were vacuumed like one that has left the log, though its commit could still tell the order. By default Delta keeps those for 7 and 30 days.
A second reader found another case that could be answered: the lost versions add one file, and S's own commit, which Delta still has, adds another. So the judge's clause for Delta still excuses some reads that a better follower would answer. They get `expired`, and never wrong rows.
The same goes for an Iceberg writer that leaves out `file_sequence_number`, and for more new files than a comparison may hold at once.

`UnrecordedReads.isGone` now asks only the source whether it still serves S, and whether it is a Delta table that has deleted all versions between two that were followed in turn and differ by several new files. The judge also requires the same order at each reading, and uses the first page's token again afterwards.

## Tests

`UnrecordedSnapshotsTest.oneWhosePastExpires…`, `StoredNamesTest` and the script `following/95`. The mutations are `name-without-past`, `name-order`, `name-other-ids` and `name-file-back`. Random runs now also expire the past of a snapshot that was just read, but only 4 of 300 seeds then read a renumbered instant. So one of the scripted tests does that after 150 random series of commits.
