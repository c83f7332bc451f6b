# Slow workers set a large build's pace

**The problem.** At full size the merge took 59 s, though its work filled the cores for only 48. [The tasks' times](../runs/the-job-at-its-limits.md#runs-1-and-2-before-any-work-on-speed) showed why.
Every merge takes a fiftieth of its input from each worker. A keeper with half of its time stolen, or with a slow link, therefore held up all 400 merges, while the stores, which have every piece too, were 70% idle.
A merge waited up to 22 s for a keeper that a server still heard from. That patience was deliberate: when all merges begin at once all keepers are slow, and millions of small reads would swamp the stores.

## Options

| Option | Verdict |
| --- | --- |
| Give up on a call after a few times the usual wait | Not built. The keeper still serves the abandoned call, so it stays behind, and the bytes travel twice. |
| Let a slow keeper's stand-in take over | Not built. The stand-in reads whole pieces and serves them again, and the keeper's own share of the serving is lost. |
| Withdraw a slow keeper's own merges | Not built. It needs a new message, and does nothing for a slow link. |
| **Do not call a keeper that far more calls wait for than for the others, and read those slices from the store** | Built, as `PieceKeepers.isBackedUp`. |
| Stop sharing the last passes, so that one index merges while the other's last pieces are sorted | Not built. The trough that it would fill is 5 s of all cores, and it costs a fifth more requests. |

The rule counts open calls and has no clock. When all keepers are slow, none stands out, so the stores get no flood. A keeper is asked for exactly as much as it can serve. If the store fails such a read, the keeper is asked after all, so a store that is away fails no merge that it would not have failed before.
By Poisson's law, chance alone sends up to one call in 25 to the store.

Two smaller changes came with it:

- **The last tasks of a worker that has been slow are copied at once,** when the queue is dry. They used to be copied when they were late, so the copy ended late too.
- **[Two builds no longer both sort a stretch](../bugs/two-builds-sorted-one-stretch.md).**

## What they gained

Each figure is one run, and the hosts' load changes from minute to minute. So none of these is a proof.

| | Before, runs 1 and 2 | After, runs 3 and 6 |
| --- | --- | --- |
| Workers idle while merges were queued, in stretches of 3 to 5 s | Up to 32%, and up to 8% | Up to 6% after the first fetches, in both |
| The merges' requests to the stores | 186,000 in both | 229,000 and 213,000 |
| From the last queued merge to the last one's end | About 8 s, and about 5 s | About 4 s in both |
| Tasks of the first round that were not needed | 67 and 91 | 83 before that fix, and none with it |

Run 2 had no slow keeper, so the gain is nothing on even machines and about 8 s on run 1's. The whole merge fell from 59 and 51 s to 46 and 44, but about 5 s of that is [the quicker loop](what-a-row-costs.md).

**A wrong guess:** from the older table I had taken the trough between sort and merge for the largest wait, at 13 s. It varied with the slowest store of each run.
