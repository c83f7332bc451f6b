# What limited 3 billion rows on separate machines

Small virtual machines built both indexes on 3 billion rows, first with no ingest and then under the 200 writers. With no ingest the first
attempt took 32 s and 20 s on 104 cores. Everything below is about keeping that speed beside the writers. The final figures and the machines
are in [docs/performance/scale.md](../docs/performance/scale.md). Each row of this table is one run. The last gives its first three builds of each index.

| Set-up, under ingest | Cores | Key | Postcode | Write p99, idle to building |
| --- | --- | --- | --- | --- |
| 32 MinIOs shared by all, the governor of a1e1a58 | 104 | no slot for 45 s; stopped | | |
| The same, with settling held off | 104 | 101 s | | 119 to 437 ms |
| Paced upkeep capped, and one upload store | 104 | 60 s | 81 s | not reported: stopped |
| One cut for a stall, six upload stores, heaps touched at the start | 128 | 45 s | 44 s | 143 to 199 ms |
| 80 MinIOs for the data | 128 | 27-34 s | 17-19 s | 86 to 108 ms |

The run in the fourth row shared its stores with a build on 8 cores, so the last step's gain is not all from the added stores.

## Large machines were the wrong size

The first guess was four-core stores and eight-core workers. One such worker built 200 million rows in 25-33 s with its cores two thirds idle.
Plain TCP gave it 73 MB/s on one connection and 450 MB/s on 32, because traffic goes through a tunnel. Bandwidth comes by the machine, so
everything became two-core machines. One of those, as a MinIO, moved about 150 MB/s at 55% of its CPU, and spent about 2 ms on a small read.

## Settling held every slot

**Seen:** 499 build tasks queued and none running, while 104 upkeep tasks ran at 5 to 20 requests a second each.

**Cause:** with no key index, a round of settling reads the whole key column, in 360 tasks. It began ten seconds before the build and took every
slot. The governor then divided upkeep's rate among them, so each needed about a minute. The fifth of the slots that a waiting build leaves to
upkeep applies only to tasks that have not begun.

| Option | Verdict |
| --- | --- |
| Stop upkeep's tasks when a build arrives | Loses their work, and needs a way to cancel a running task |
| Always keep half the slots free | Halves upkeep where nobody builds |
| Run only as many tasks as the rate can feed | Taken (f6f8d77): at least four, growing while they are not held back, and one for each 100 requests a second once they are |

A round each minute also made no sense at that size: 60 GB read for 3.6 million keys. Above a billion rows the interval now grows with the table.

## Yielding could not protect the writers' puts

The log had a store of its own, but writers put their files on the stores that the build was reading. The build gave up two thirds of its speed
and the p99 still more than tripled. The likely reason is that a rate for the whole cluster says nothing of a burst at one store of 32.

| Option | Verdict |
| --- | --- |
| Yield further | The floor was already 1,240 requests a second, at which the build would take over five minutes |
| A rate for each store | Needs latencies for each store, and 6.7 commits a second over 32 stores give too few. Not built. |
| Give uploads stores of their own | Taken (ca7509e), as `--upload-store`. It is the log store's idea again, and S3 should not need it. |

One upload store was too few, for an unexpected reason: it ran at 50-80% of its CPU whenever settling did. See the last section.

## One stall was punished several times

The rate fell from 51,000 to 5,100 requests a second within two seconds, and needed 25 s to return. A stall of a second holds up every write in
flight, and each of them cut the rate. Writes that began before the last deep cut no longer count (f9a6b12), as in TCP. In the next run the
rate never reached its floor.

## More stores stopped helping

With 104 cores and 32 stores, sorting moved 4.8 GB/s in all. With 128 cores and 80 stores it moved 4.8 GB/s too. Workers were 60% busy and stores 45%,
and a store spent twice the CPU on each byte that it had before. So the machines probably share hosts or a network, and that is the limit. More
slots than cores were not tried.

## A bad baseline nearly passed for good scaling

The first 8-core run took 480 s and 259 s, which made the efficiency at 128 cores about 90%. But its log and uploads shared one small machine, which
settling saturated, so the build was held back for much of the time. On the same stores as the others, 8 cores took 252 s and 162 s, and the efficiency is about half.

## Verification ran on one server

One server of four cores took 17 minutes for the postcode index, and 39 workers 36 s. A verification is now made of surveys, of files or of key ranges, that any worker can
take (f0ecd24). Workers do not know the dead rows, so they return all entries that share a hash and the server sifts them. A range with too many,
as from a key with 100,000 dead versions, falls back to the server. The search for duplicate keys after a build uses the same surveys.

## Not fixed

- **Every worker that settles reads the whole tail**, twice for each commit, and all of that falls on the upload stores. On 64 workers two rounds
  took over six minutes, and a `clean` waited for them. When ingest stopped in the largest run, 355 workers began at once, and hardly a task had ended
  30 s later. [Packs](settling.md#packs) have since turned those thousands of reads for each worker into a few.
- **The last slow tasks.** On 478 workers, 90% of the rows were sorted after 33 s and the rest after 90 s. Many workers could not reach one of the
  stores then, which a second copy of a task may not cure. No copy is made while the governor limits a lane, either.
- **A node that cannot reach the store at its start exits.** 23 of 550 did, after six time-outs. A supervisor must start it again.
- **A verification decides once whether to use workers.** One that is repeated just after the last worker has gone stays on the server.
- **Import reads footers on one server**, 22,889 of them in 19 to 37 s.
