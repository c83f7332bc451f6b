# Workers that die

The goal: half the workers fall silent, or one is killed every few seconds, and each is replaced within 10 s. That should add under 25% to a build of two minutes. A steady loss had doubled a short build's time.

## What a loss costs

I expected to find pieces that were sorted again. There are none: every piece is in the store before it is recorded, and a worker's copy is a cache. What remains is this, for 25 workers, a kill every 4 s and tasks of 6 s.

| Cost | Of two minutes | Can it shrink? |
| --- | ---: | --- |
| Machines that are missing for 10 s | 11% | No |
| The half of a task that dies | 4% | With shorter tasks, or at SIGTERM |
| The last tasks of each phase die, are missed, and run again | About 10% | By noticing sooner |
| Merges read the pieces of the dead from the store, a slice at a time | Requests | Yes |
| Each replacement is a cold JVM | 7 core-seconds each | Not here |

The fourth grows with the square of the table. Under steady kills most keepers are gone before the merge. At 60 billion entries that makes millions of reads of 45 to 90 KB, more than S3 allows in the merge's time.

## Where pieces are kept

The sizes are arithmetic, for 280 GB of pieces on 25 machines with under 30 GB of disk each.

| Option | Cost with no loss | After a loss |
| --- | --- | --- |
| Only on their worker | [12 to 20% less](shape-of-the-backfill.md#worker-to-worker) | Sorted again. Under steady kills the merge never has them all. |
| On a second worker | 280 GB more between workers, and 22 GB on each disk beside 8 GB of key index | A quarter are gone when half the workers are |
| A put behind the task's back | Saves the wait for the last part of an upload, and needs a second record | The newest pieces are sorted again |
| In the store, read directly | None | Millions of requests |
| A successor loads them whole | None | 11 GB for each loss, which takes longer than the next kill |
| **In the store, read through a stand-in** | None | Each byte that is still needed leaves the store about once, in chunks of 1 MB |

Merges go through the keys in order, so a stand-in needs only a chunk or two of each piece at a time. Every worker picks the same stand-in for a keeper, by a hash over the workers that are polling, which the server tells it at feature level 6.
A keeper that has restarted, or has let a piece go, reads through in the same way. If its memory is too small for that, it declines once it has read four times what was asked. It reads nothing but runs (`borrow-pieces`).

## Noticing

A worker polls again at once, so one that is a second overdue has probably died. To end its leases then would lose work on each false alarm. So it only leaves the list of peers, and its tasks are copied if the queue is empty. While other tasks wait no slot is idle,
and the verdict at 4 s comes soon enough.

While a task that has lost a worker is running, idle slots also run the youngest tasks twice. At most an eighth of a group is copied for being slow, since most merges had run twice on many workers. That limit was not timed.

At SIGTERM a worker takes no more tasks, works on for up to 7 s, and gives the rest back at once.

## Measured

`SpotWorkersTest` runs the real nodes in simulated time, with 25 workers of one slot and 525 tasks of 6 s. It shows the scheduling, and has no CPU, cold JVM or limit on requests.

| Loss | Seconds | Added |
| --- | --- | ---: |
| None | 126 | |
| Half fall silent, two seeds | 132, 132 | 5% |
| SIGTERM every 4 s | 144 | 14% |
| A kill every 4 s, six seeds, without the early second copies | 158 to 168 | 25 to 33% |
| The same with them | 157 to 160 | 24 to 26% |

**Steady kills are at the goal's edge, and not under it.** Shorter tasks at a phase's end would help, and real sorts have them.

`bench spot` used real processes: 60 million rows, both indexes, ten workers of one slot on three cores of a busy machine, S3's delay, and `task_rows=100000` with `segment_rows=1000000000` for the shape of a large build. Each figure is one run, and both indexes verified after each loss.

| Loss | Before: seconds, and store requests | After |
| --- | --- | --- |
| None | 26.0 and 30.8; 11,600 | 23.4; 11,300 |
| Half freeze | 32.9; 20,800 | 30.8; 13,100 |
| Five kills, 4 s apart | 31.7; 22,000 | 27.2; 12,500 |

The requests that a loss adds fell by 80 to 90%. The seconds show no gain beyond the noise: freezing half cost 7 s before and after, about what the missing workers would have done.
The doubling did not appear here. No build of two minutes was run on real processes.
