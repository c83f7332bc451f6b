# Restores that went unnoticed

Outside tests of restores found five ways in which a lost commit's instant went to another commit.

| Script | Cause | Fix |
| --- | --- | --- |
| `assumptions/01` | A bucket's replica keeps the canary's time. | The canary's name holds a digest of its place, and S3's mark of a replica counts as a new arrival. |
| `caveats/05` | A disk's snapshot keeps the canary's inode. | Each server notes the newest canary in its `--dir`, which now lasts by default, and begins an era if the store has gone back from it. A snapshot at another path shows by its place. |
| `caveats/27` | A backup of 0.4.0 has no canary. | The same note. |
| `stores/18` | `tidemark restored` opened the lost log store. | It opens the main store alone, and a move of further stores begins an era by itself. |
| `caveats/06` | Level 3 has no record that skips. | A server that is held there does not start on a restored store. |

The place could not go into the era's record or its arrival: an earlier release would fail on a new field, and take another arrival for a restore in the middle of an upgrade.

**What is left.** Suppose that the store goes back in its place, by a snapshot or by its objects' versions, and that no server remembers it. Every byte and time is then what a plain restart would find. Skipping instants at each such start would do for instants. But a time after the last event must be answered after a restart and must expire after a setback, so no rule serves both. That is `assumptions/01 --versions`, and it still takes `tidemark restored`.
A snapshot from the servers' last run has the canary that they remember. Its logs only end early, as after the loss of their newest slots and witnesses, which must be `damaged`. So it is too, until that command is run.
[A later fix](a-store-went-back-to-its-canary.md) ended most of both cases.
The mark of a replica was not tested, since that needs real replication.

**Cost.** Up to seven more requests at a server's start.

**Tests.** `ErasTest.aReplicaThatKeepsEachObjectsTimeIsToldByItsName`, `TenancyTest.aMoveOfTheFurtherStoresBeginsAnEra`, and in `SetbackTest` those of a snapshot and of a level that cannot skip. The mutation `era-place` removes the look at the place.
