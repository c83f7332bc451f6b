# A rollback replayed older snapshots

One seed of the simulation read snapshot 15 of a followed table, a second after the source had been at 17, 21, 22 and 17 again. The read allowed a lag, and `max_lag_ms` had just been made to spare the store too. So our first guess was that two lags added up. The trace showed otherwise: the table itself had gone from 22 back to 15, and then on to 16 and 17.

The source had rolled back to 17, and its trimmed log no longer named 15 and 16. `Lineage` takes a logged snapshot's ancestors that the log lacks for those of a transaction or a branch, which arrive together with it. So it followed them again, each in a record of its own. Any read that fell between those records got rows older than the source had had since, also a default read that had caught up just before. 0.5.0 has the same code.

| Option | Why not |
| --- | --- |
| Leave out the ancestors that the table has followed | It forgets them once their instants expire. We do this too, for writers with wrong clocks. |
| Read at the instant that the last catching up reached | The old snapshots would still get new instants, which time travel shows. |
| **Leave out those from before the position** | Chosen. It goes by sequence numbers, or in format 1 by time with Iceberg's minute of skew. |

`LineageTest` gave 1, 2, 3 for a rollback to 3 before the fix.
