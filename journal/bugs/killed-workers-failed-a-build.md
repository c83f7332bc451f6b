# Killed workers failed a build for good

**Found by** an outside test, `stress/01`. One of three workers was replaced every 2 s, as on spot machines, and a build of 150 million rows became `failed` after 46 kills. Six kills under one task were enough.

**Cause.** [The guard against a task that ends its workers](a-workers-death-counted-against-no-task.md) took six deaths for proof. It failed the task with `too_large` and banned its like for ten minutes, and `BuildInquiry` fails an index after 10 s of that code.
The same ban could stop settling, deletions and a followed table's fresh reads. We had known that kills count, and had thought six under one task unlikely. With tasks about as long as a worker's life, it is certain.

**Fix.** A death is no evidence, so it only delays. The bans, their trials and the failure are deleted. What a worker itself reports, such as a file that does not fit its heap's accounts, still fails a build.

| The guard promised | Now | Test in `OddWorkerTest` |
| --- | --- | --- |
| A deadly task does not end worker after worker | It rests for up to ten minutes | `aTaskThatEndsEachOfItsWorkersIsTriedEverMoreRarelyAndNeverFails` |
| Other work goes on | Only that very task rests | `aSuspectHoldsBackNoOtherTask` |
| The operator learns of it | The log, and the `reason` of a building index on any server | `DyingWorkersTest` in the simulation |

**How long to rest.** If a try dies with odds p, the n-th rest is reached with odds p to the n. These are computed, for the rests alone.

| Rests | Expected delay of a task at p = 0.5 | At p = 0.7 | Workers that a deadly task ends in its first hour |
| --- | --- | --- | --- |
| 2, 8, 32 s, as before, up to ten minutes | 12 s | 180 s | 12 |
| 2, 4, 8 s, up to ten minutes | 2.5 s | 61 s | 16 |
| **1, 4, 9 s, up to ten minutes** | **1.5 s** | **22 s** | **24** |
| Always 8 s | 2 s | 9 s | 450 |

Squares cost a deadly task twice the workers at first, and then the same six an hour. A build waits for its unluckiest task, so the tail matters more than that.
Tasks that take no slot rest for at most 20 s, and do not wait for a long suspect, since settling and fresh reads wait for them. So a deadly one of those ends a worker about twice a minute, until somebody reads the log.

**The status.** Only the sequencer's board knows of a suspect. A record would have cost a new stored format for what is soft state, so a status asks the sequencer, for at most 300 ms and only while an index is building.

**Left.** A worker that runs out of heap outside its accounts exits with no report. Its task is then tried for ever, and the `reason` says to look at the logs.
