# What limited 3 billion rows on separate machines

Small virtual machines built both indexes on 3 billion rows, first with no ingest and then under the 200 writers. With no ingest the first
attempt took 32 s and 20 s on 104 cores. The first sections are about keeping that speed beside the writers, and
[the later ones](#the-network-was-not-the-ceiling) about going faster. The final figures and the machines
are in [the runs of release 0.1](../runs/scale-0.1.md). Each row of this table is one run. The last gives its first three builds of each index.

| Set-up, under ingest | Cores | Key | Postcode | Write p99, idle to building |
| --- | --- | --- | --- | --- |
| 32 MinIOs shared by all, the governor of a1e1a58 | 104 | no slot for 45 s; stopped | | |
| The same, with settling held off | 104 | 101 s | | 119 to 437 ms |
| Paced upkeep capped, and one upload store | 104 | 60 s | 81 s | not reported: stopped |
| One cut for a stall, six upload stores, heaps touched at the start | 128 | 45 s | 44 s | 143 to 199 ms |
| 80 MinIOs for the data | 128 | 27-34 s | 17-19 s | 86 to 108 ms |

The run in the fourth row shared its stores with a build on 8 cores, so the last step's gain is not all from the added stores.

## Large machines seemed the wrong size

The first guess was four-core stores and eight-core workers. One such worker built 200 million rows in 25-33 s with its cores two thirds idle.
Plain TCP gave it 73 MB/s on one connection and 450 MB/s on 32, because traffic goes through a tunnel. Bandwidth comes by the machine, so
everything became two-core machines. One of those, as a MinIO, moved about 150 MB/s at 55% of its CPU, and spent about 2 ms on a small read. That was only half right:
the tighter bound is on each pair of machines, as [measured later](#the-network-was-not-the-ceiling).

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
and a store spent twice the CPU on each byte that it had before. The guess was that the machines share hosts or a network. It was not measured
then, and did not hold up.

## A bad baseline nearly passed for good scaling

The first 8-core run took 480 s and 259 s, which made the efficiency at 128 cores about 90%. But its log and uploads shared one small machine, which
settling saturated, so the build was held back for much of the time. On the same stores as the others, 8 cores took 252 s and 162 s, and the efficiency is about half.

## Verification ran on one server

One server of four cores took 17 minutes for the postcode index, and 39 workers 36 s. A verification is now made of surveys, of files or of key ranges, that any worker can
take (f0ecd24). Workers do not know the dead rows, so they return all entries that share a hash and the server sifts them. A range with too many,
as from a key with 100,000 dead versions, falls back to the server. The search for duplicate keys after a build uses the same surveys.

## The network was not the ceiling

`iperf3` on machines of the same kind gave these rates.

| Between | MB/s |
| --- | --- |
| Two machines, one connection | 55 to 75 |
| Two machines, 16 connections; of 1, 2 and 4 cores | 105; 114 and 139; 153 |
| One machine and many; of 2, 4 and 8 cores | 430 to 480; 570; 790 |
| 24 stores to 8 workers, and to 32, all of 4 cores | 4,570 and 18,460 |
| 32 workers to those stores | 14,900 |

So the total grows with the machines, to four times the 4.8 GB/s at which builds had stopped. What the tunnels do cost is CPU: about 2.7 core-seconds for each GB, at each end.

`dd` showed something else. A fresh machine fills memory for the first time at 0.4 GB/s, and at 3.2 GB/s afterwards. A MinIO's page cache and a
worker's heap are such memory, so every machine now touches all of it first (`machines.sh touch`).

With that, two slots a core, [pieces from their workers](shape-of-the-backfill.md#worker-to-worker) and 32 workers of 4 cores, a build with no ingest read up to 12.6 GB/s and took
12.5 s for the key and 7 s for the postcode (0182c59). The four changes came together, so their shares are not known.

## Pacing on noise

On four worker cores, with the log, the uploads, the server and the writers each on machines of their own, the build shared little with a write. The governor
still held it back for most of its time (01b12ec): chance makes some writes slow, and at 6.7 commits a second each cut takes long to earn back. Requests to stores that
no commit uses now run free until they do harm: see [yielding-to-ingest.md](yielding-to-ingest.md). On 128 cores the first builds then still lost 2 to 3 s, probably to the few tasks that read recent
uploads, because the paced rate was divided among all 256. It is now divided among the workers that use it (e29b8ae).

## Machines of which size

These have no ingest, and warm workers. The rows marked *quarter* ran with 750 million rows and a quarter of the workers and stores, which loads each machine alike. Their
8-core time is multiplied by four. They have fewer last tasks to wait for than the full size.

| Workers | Stores | Key, 8 cores | Key, 128 cores | Postcode, 128 cores |
| --- | --- | --- | --- | --- |
| 4 cores each | 24 of 4 cores | 92 s (first build) | 12.5 and 12.7 s; 14.0 and 14.9 s at 4230179 | 6.6 to 7.9 s |
| 4 cores each, *quarter* | 80 of 2 cores | | 10.4 to 13.7 s | 6.4 to 7.0 s |
| 2 cores each, *quarter* | 80 of 2 cores | 128 s | 11.9 to 13.5 s | 7.5 and 8.1 s |

On 128 cores the sizes are about equally fast, for different reasons. A worker of 4 cores is about 60% busy while it sorts, and waits for its tunnel and the stores'. One of 2 cores has more tunnel for each core,
and is nearly saturated: about 42% of its CPU is ours, 30% the tunnel's, and 8 to 16% is taken by the host. It pays as much on 8 cores, so **the small machines' better efficiency comes
from a slower baseline**. The reported curve uses them, as the first one did, and the page gives the other figure beside it.

Workers of 8 cores were not tried again: 790 MB/s is less than their cores can use. [shape-of-the-backfill.md](shape-of-the-backfill.md#keeping-128-cores-busy) has the designs and task sizes that were timed on these machines.

## The final curve

The hosts were probably slower by then: the same builds cost about 40% more CPU, and a loop of Python took three times as long on the slowest worker as on the fastest. Small workers
were chosen from the quarter-size runs, where they would have reached 66% for the key. At full size they reached 58%. In a traced build with no ingest their cores were saturated
for the first 10 s of 20. Then the last sorts held up the second segment's merge for 2 s, and the last merges took 2 s more with most slots empty. Unequal machines make both waits longer.

Three things could shorten them, and none is built: tasks sized by each worker's speed, cutting a segment's ranges before its last pieces exist, and splitting a slow task where
now it is copied.

## Not fixed

- **The last slow tasks.** On 478 workers, 90% of the rows were sorted after 33 s and the rest after 90 s. Many workers could not reach one of the
  stores then, which a second copy of a task may not cure.
- **Pacing still holds some builds back** on stores apart from ingest. At least two of twenty were, though the write p99 rose by only 4% over all.
- **Import reads footers on one server**, 22,889 of them in 9 to 23 s.
- **A large cold lookup slows the commits of its server.** With a single server of 4 cores, a postcode of 10,000 rows read 450 MB/s for some seconds, and writes took 160 ms meanwhile.

In the run with 527 workers every worker that settled read each commit's keys, and nodes exited if the store was out of reach at their start. Both are mended (a243169, d005332), but that run was not repeated.
