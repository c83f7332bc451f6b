# Deletes escaped the checks of units

**Found by** testers, with `field/02` and `suspects/13`. A column is a `long` of milliseconds, and a file of deletes has it as a timestamp in nanoseconds. In `latest_by`, a delete from an hour before the row removed it, and its marker kept all later events out. In a key, the delete was acknowledged and took nothing. `write` refused the same file.

**Cause.** There were two, and the reports had only the second.

1. A part's units ride in its `Omissions`, which the writer stored only beside a data file. So the sequencer never heard that a delete's numbers had been timestamps.
2. `EpochNumbers` judged numbers by the bounds in files, and a part of deletes has no file. So milliseconds passed on a table of nanoseconds.

**Fix.** The sidecar of deletes has the units too, and names the columns whose numbers seem coarse. `EpochNumbers` takes a commit's parts of every kind, and also holds a first timestamp to the table's markers.

| How the sequencer learns of a delete's numbers | Verdict |
| --- | --- |
| From its ranks and its key set | The key set of plain deletes may hold only digests. |
| The greatest value, in the sidecar | That is a deleted key in plain text, which a purge must not leave. |
| **The columns whose greatest value seems coarse** | Chosen. It needs no level, since 0.6.0 passes over the section. |

**Cost.** 16 bytes in the sidecar of deletes that have such numbers. A delete can now fix a column's unit, as a row does. A part of deletes that 0.6.0 has written is not checked.

**Test.** `DecidingTimesTest` sends each case through ten routes, as a key and as `latest_by`.
