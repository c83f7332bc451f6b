# A change of columns was recorded in pieces

**Found by** outside tests of Delta tables. Iceberg shares the code.

| Script | What showed | Cause | Fix |
| --- | --- | --- | --- |
| `lakes/01` | A read with a lag gave rows of nulls. | The columns are recorded before their files. | A note says so until the files have come, and such a read catches up first. |
| `lakes/16` | After a restart the text `00501` read as 501. | Only a flag in memory said that earlier snapshots had to expire. A new name mapping had the same gap. | `OutdatedSnapshots` records the verdict before the change. Reads obey it at once. |
| `lakes/14` | A retyped field of a struct changed an earlier version. | Only whole columns were compared. | Fields are compared at every depth, and a Delta table remembers the types of dropped ones. |
| A later test | A retyping that was undone while the follower was behind gave other values, or 500. | Only the newest schema was compared. | Each version's own is, and one that today's types would change is left out. |
| `lakes/15` | An old version gave null when a name was reused again. | The note on the coming column displaced the one on the present column. | Both are kept. A read whose table changed its columns meanwhile starts again. |
| `lakes/03` | An index passed to another column. | With no mapping an id is the hash of a name. | The column is recorded as dropped first, so the index fails. |

**Options.** One record for columns and files would need a new feature level, and the tasks that find deletes need the columns first. Refusing the last instant in `checkReadable` would stop the follower's own lookups. So the notes lie among those on reused names, which level 4 already stores. At level 3 the verdict is still only in memory.
We tried `IndexFailed` for `lakes/03`, but it leaves a ready index alone.

**Cost.** Two more records for a change of columns, and two for a retyping. Reads with a lag wait while such a change is followed.

**Tests.** `ChangingColumnsTest` starts a server on the store as it was after each write of a change, and reads before and after it catches up. `DeltaFollowingTest` has the nested, dropped, undone and displaced fields.
