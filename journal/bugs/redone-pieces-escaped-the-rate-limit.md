# Redone pieces escaped the rate limit

**Found by** a review for weakened promises. [The fix for falling progress](a-lost-store-set-a-builds-progress-back.md) had added "outside the rate limit" to the manual. No judge had an allowance for it, since none judges a build's pace.

**Cause.** `PieceRenewal` queued its tasks without paying the `Pacer`.

**Fix.** A lost piece pays for its rows before it is sorted again. A piece from which an erasure filters entries pays as a merge does, a twentieth of its rows.

An erasure waits for at most 10 s, since an operator may have paused the build with a limit of 1. What is unpaid by then runs at once, and the build's next task waits for it.
So the limit holds on average there, but not in each moment, and a takeover forgets that debt.

| Option for an erasure | Verdict |
| --- | --- |
| Wait for as long as it takes | A purge could hang for days, and erased values would stay. |
| Drop the piece, and sort it later | `rows_done` would fall again. |
| Record an empty piece that is marked to be sorted later | Not built. It keeps all three promises, but needs a new stored field, and earlier releases would take such a piece for a finished one. |

**Cost.** A purge takes up to 10 s longer for each limited build that holds erased rows.

**Tests.** Two more in `KeptProgressTest`. Without the fix the piece was replaced, and the purge ended, at once.

## A bug of the fix: regular purges stopped the build

**Found by** a tester of the fix (`index/80`). Each purge cut the build's wait short, and the time that it had waited was never credited. So the debt grew with every purge, though the limit had room for both.

**Fix.** An interrupted wait counts. Crediting only the debt would still have starved a build whose purges come sooner than one task's wait. So an attempt that ends before its first task also leaves what it has saved towards that task to the next.
The savings are never more than the tasks that were waiting. The script's pause after the last purge is now 22 s.

**Test.** `KeptProgressTest.regularPurgesOnlySlowALimitedBuildDown` did no rows without the fix.
