# Locked steps wait for the store

**Open in part.** It was found by `bench rise` on saturated cores, where a step took 10 s, and by `history/09`. [The runs](../runs/locked-steps-and-failovers-on-busy-cores.md) have the figures.

| Case | Longest batch under the lock | Verdict |
| --- | --- | --- |
| 300 ms a request, quiet or beside ten commits a second | 636 ms | Holds. `history/10` shows it, and nothing was changed for it. |
| A folder, with 20 commits a second and everything on one core | 990 ms | Holds, with no margin |
| MinIO on the same two cores as everything else | 5.5 to 9.6 s | **Broken** |
| The store stalls for 1.5 s | As long as the stall | **Broken** |

**Cause.** A step is one batch: decide, encode, put the slot twice side by side, and list. In the slow batches on MinIO, 96% of the time was those two round trips, and four fifths the puts. Deciding and encoding took 2% each. The collector stalled ten allocations, for up to 286 ms, all after the slow batches that we read.
So there is no work left to move before the lock. Commits are loaded, checked and proved readable before it already.

| Option | What became of it |
| --- | --- |
| Hold the server's other requests back, so that the log's do not queue behind them | Built as a trial, with at most four foreground requests. On a disk the longest batch went from 9.6 to 8.6 s, and in memory from 7.0 to 1.7 s, with as many over a second. Writers that use the Java library upload to the store themselves, so no server can hold them. Not kept. |
| Give the step a batch of its own | Not built. It would spare the step the commits' deciding, which was up to 0.4 s, but writers would wait for two more round trips. |
| Write the next slot while the step's is on its way | Not built. A commit after the step rests on it, so it cannot be acknowledged sooner. `lock_ms` would fall, and no writer would gain. |
| Give the step up after 0.9 s | Not built. Its put may land, so only a new fence can rule it out, and that needs the same store. |
| A store of its own for the log | It exists, as `--log-store`, and was not timed here. It helps only if that store has its own cores and disk. |

Our wrong guess was the first row. Listings took 50 to 70 ms while puts took over a second, which should have told us that no common queue was to blame.

In such a store a batch of plain commits takes as long, with or without a build. But the promise is written without that condition, so it stays a known issue.

**Test.** `LogBudgetTest.aLockedStepTakesTwoRoundTrips` now also counts beside other records, on every kind of store. It passed at once.
