# Scale, release 0.1

These runs are of release 0.1.0 and the commits that led to its update. They describe that code, not today's.

The first two sections are from separate machines, and the rest from one. [A later section](figures-before-0.5.md#what-30-billion-rows-would-cost-on-s3) extrapolates to 30 billion rows.
Nothing has run on S3 itself. Each figure is one run unless a range is given.

## Three billion rows

The table has 3 billion narrow rows in 22,889 files, and the 200 writers run throughout. The machines are AMD EPYC virtual machines with 4 GiB a
core and JDK 25. Their traffic goes through tunnels that use their cores. Speeds vary between runs, and one loop of Python took from 0.4 to 1.4 s on the
workers of this one.

| Part | Machines |
| --- | --- |
| Data | 32 MinIOs of 4 cores |
| Uploads; log | 4 MinIOs of 2 cores; 1 more |
| Server; writers | 4 cores each |
| Workers | 2 cores each, warmed by earlier builds |

`bench/scripts/machines.sh` runs each machine's part. All get the same addresses:

```sh
m="bench/scripts/machines.sh --log log:9000 --stores s1:9000,s2:9000 --uploads u1:9000 --servers a:7420 --workers w1:7420,w2:7420"
$m touch                                               # on every machine
$m store s1:9000 /var/tmp/minio                        # on each store
$m generate --rows 3000000000 --shards 32 --shard 0    # on each data store, with its own shard
$m server a:7420
$m worker w1:7420                                      # on each worker
$m build --rows 3000000000 --cores 128 --min-commits 2000 --warm-seconds 45 --idle-seconds 15 --checks 20
```

| Worker cores | Commit | Key | Efficiency | Postcode | Efficiency | Limit |
| --- | --- | --- | --- | --- | --- | --- |
| 8 | f3014d0 | 189 s | 100% | 126 s | 100% | The workers' CPU. For the key 46% was ours, 35% the tunnels' and 18% taken by the host. |
| 32 | f3014d0 | 52 s | 90% | 40 s | 79% | Not traced |
| 128, median of ten | b1c0f7a | **20.3 s** | **58%** | **12.0 s** | **66%** | The workers' CPU while all slots are full. Then ours: a segment's merge, and the build's end, wait for the slowest tasks. |

The builds on 8 and 32 cores ran side by side on the same stores. The two commits differ in pacing alone.

Both indexes are ready well within a minute. **The goal of 70% efficiency is missed.** On 128 cores each slot gets only two sorting tasks, so the waits for the last
ones are a large part of a build. The stores were 40 to 60% busy while the key was sorted. The network's total is not the limit: `iperf3` moved 17.7 GB/s from those stores to those workers, and a traced build read up to 9.6.

| On 128 cores | Idle | Building | Rise |
| --- | --- | --- | --- |
| Write p99 | 93.7 ms (2,375 commits) | 97.4 ms (2,365) | **4%** |
| Write p50 | 53.4 ms | 55.3 ms | 4% |
| p99 of the commit call alone | 63.6 ms | 66.3 ms | 4% |

| On 128 cores | Key | Postcode |
| --- | --- | --- |
| Range of the ten builds | 17.4 to 41.3 s | 10.6 to 19.9 s |
| Core-seconds of server and workers | 710 to 920 | 600 to 740 |
| Of those, the server's | 5 to 8 | 3 to 6 |
| Bytes a row: read from the stores, written, and read from other workers | 21, 14 and 8 | 5, 6 and 4 |
| Store requests | 47,000 | 46,000 |
| Rows sorted twice, by copies of slow tasks | up to 8% | up to 9% |
| Longest locked step | 23 ms | 43 ms |

Three builds ran beside a round of settling and took 28.5, 16.5 and 19.9 s. They count in the times and the latencies, but not in the CPU, bytes and requests. The key builds of
26 and 41 s were [held back](../../docs/architecture.md#builds) for about half their time, and the second also moved little for 9 s for no known reason. All 211 lookups after the builds were right. These indexes were not verified in full.

**Other machines give other figures.** With no ingest, 32 workers of 4 cores and 24 MinIOs took 12.5 s for the key and 7 s for the postcode (0182c59). Two such
workers took 92 s for the key, so their efficiency is only 46%.

**The stores' layout matters.** At f9a6b12 and before, with no upload stores, the key took 101 s on 104 cores and the write p99 rose from 119 to 437 ms. That layout was not measured again.
[The journal](../decisions/separate-machines.md) has the steps.

## 527 workers

`machines.sh job` at f9a6b12, on such a table and 87 MinIOs of 2 cores, with both indexes built at once. Of 550 one-core workers 527 joined, and the others could not reach
the store at their start. With the stores that makes 616 machines. No run had 1,000. A tenth of the workers were killed in
their first tasks, and one in twenty shared its core with four busy loops.

| Figure | Measured | Limit |
| --- | --- | --- |
| Both indexes ready | 122 s; 90% of the rows were sorted after 33 s | The last tasks. Many workers could not reach one store for part of that time. |
| Workers killed | 49 | |
| The sequencer's CPU | 89 core-seconds: 18% of its four cores. The machine, tunnel included, averaged 30% and passed 50% in two seconds. | |
| Full verification | Both exact, over 3,006,627,295 rows | |
| Its time on 39 workers of 2 cores | 85 s for the key, 36 s for the postcode | Not profiled |
| Its time on the server alone | 1,009 s for the postcode. The key's was stopped after 21 minutes. | Us: four cores |

Today's shuffle and pacing have not run on so many machines. The benchmark was stopped with that last verification, so it gave no commit latency, and did not compare its lookups or the row count with its model.
So many workers were no faster than 64. `scale.sh crowd` runs 1,000 workers inside one process, to load a sequencer without the machines.

## One machine

The rest ran on AMD EPYC virtual machines of 8 cores and 32 GiB, which the nodes and the writers share. The store is a folder in memory, which costs only the nodes' own CPU.
The machines' speeds differ by a factor of 2 and more. The code is that of b1c0f7a unless another commit is named. Every answer was right in every run that ended.

## The metadata of a large table

`bench/scripts/scale.sh metadata` imports 240,000 files and piles up 576,000 commits with compaction held off and
a day's retention. Files have ten rows, so only the metadata is of full size.

| Figure | Measured | Goal | Limit |
| --- | --- | --- | --- |
| Import of 240,000 files | 26 s | | Us: one server reads the footers |
| Commits a second from 200 writers, in floods of 20,000 | median 6,100; from 3,100 to 10,900 | 1,000 | Us: CPU, shared with the writers |
| p99 of the commit call, at 67 a second (2,286 commits) | 7.9 ms; an empty table beside it 7.4 ms | 1.5 times | Us |
| Plan; final check | 11.8 ms; 2.1 ms | 50 ms | Us |
| Longest commit when the sequencer is killed | 1.2 s | 3 s | Us: 1.25 s of silence, from its last answer, starts a takeover |
| Checkpoint | 82 MB | | |
| A server's heap after a full collection | 0.82 GB | | |
| From starting a server until it answers for the table | 7.3 s | | Us: decoding the checkpoint, on eight threads |
| Building the key index over all those files | 56 s | | Us: work for each file, paced beside the writers |

With all 200 writers due in the same second (`scale.sh burst`, 9,000 rows each, every 6 s), the p99 of the commit call
was 164 ms, and of the whole write 349 ms (1,960 commits). During a build they were 122 ms and 276 ms (980 commits). On another machine, at fae187c, the writes' p99 was
76 ms, and 113 ms during the build. The limit is the CPU that writers and nodes share.

## A long build

`scale.sh long-build` is the six-hour build in miniature. Both indexes are built on 55 million rows, throttled, while 200 writers make 267 commits of
100 rows a second. Some are unaware of indexes or hold commits for a minute. Compaction and cleanup run on a retention of 30 s, and every node is
killed at 88% and started 2 s later.

In each of six runs the build took about 640 s and overlapped about 170,000 commits. Both indexes were exact in a full verification, with the model's 66 million live rows. No
row was counted as sorted twice, and no locked step took over 21 ms. The nodes made 18 store requests for each commit, the build included.

The p99 during the build leaves out the outage and the next 10 s. It rests on over 161,000 commits, and the one before on 31,360.

| Commit | Write p50 before | Longest commit around the kill | Write p99 before | During | Under 20% |
| --- | --- | --- | --- | --- | --- |
| c6741e8, on 16 cores | 4.0 ms | 9.1 s | 10.4 ms | 12.2 ms | met |
| b1c0f7a | 3.5 ms | 8.1 s | 11.2 ms | 11.9 ms | met |
| b1c0f7a | 3.5 ms | 11.9 s | 10.3 ms | **5.4 s** | missed |
| 1e7b4aa | 3.4 ms | 11.2 s | 11.3 ms | **2.7 s** | missed |
| f919224 | 2.6 ms | 15.0 s | 9.2 ms | **2.9 s** | missed |
| 987b63b | 1.4 ms | 5.2 s | 6.7 ms | 7.1 ms | met |

**Three of the five runs on 8 cores miss the promise, because of the outage.** The writers do not slow down, so thousands of writes wait for the servers. Five cold JVMs and the
writers then saturate the 8 cores, and in those runs the backlog lasted 30 to 40 s from the kill. The limit is ours: the CPU that a node needs to start and to compile its code.
[The journal](../decisions/restarting-under-load.md) has what was tried.

## Restarts

`scale.sh rolling`: during a build under 33 commits a second, a worker is killed and comes back, and then the three
servers are restarted one at a time. None of 3,597 commits failed or had to be repeated by its writer, and both indexes were exact. The longest commit took 1.1 s, and
0.3 to 0.4 s in four runs on a faster machine (about fae187c).

The first lookups afterwards are slow, because a server that has had none loads the unsettled keys first, here many millions. In the five seconds that were timed their
p50 was 7.6 s, and 8 to 48 ms on the faster machine.

## What 30 billion rows would cost on S3

**Everything here is extrapolated.** The largest measured table has 3 billion rows, and nothing has run on S3 itself. The
table is 120 TB in 240,000 files of eight row groups each, with 6.7 commits a second. The prices are assumptions, so put in
your own: $0.05 a core-hour, $0.0004 for 1,000 GETs, $0.005 for 1,000 PUTs, $0.023 a GB-month, and no charge for traffic
within a region.

### One build

| For the record-key index | Estimate | Cost |
| --- | --- | --- |
| Bytes | 630 to 870 GB read, as the workers keep all of their pieces or none, and 410 GB written: **3.5 to 4.3 minutes at the 5 GB/s** that 3 billion rows averaged | |
| CPU | 7,000 to 9,000 core-seconds as measured with S3's client, and more with TLS. At the rate measured on 128 cores, 200 need 130 s. | |
| Machines | 25 of 8 cores for 10 minutes, start-up included | $1.70 |
| GETs | 2.2 million for footers and columns, and up to 0.7 million to merge 14 segments | $1.20 |
| PUTs | about 40,000, in parts of 16 MiB | $0.20 |

So one build costs about $3, and the store's bandwidth sets its time. It
takes 10,000 GETs a second, more than S3 promises for one prefix, so spread the files and the data stores over several. A postcode
index moves under half the bytes.

### Standing costs, a month

| Item | Assumption | Cost |
| --- | --- | --- |
| Storing both indexes | 6.5 and 2.7 bytes a row: 280 GB, beside 120 TB of data at $2,800 | $6 |
| 17 million commits: PUTs | 10 each: data file in parts, sidecars, log, merges and compaction | $870 |
| 17 million commits: GETs | 18 each, the nodes' requests of all kinds in the long build | $120 |
| 3 servers of 4 cores | | $440 |
| 32 standing worker cores | A guess: compaction rewrites 240 MB/s of wide rows, and settling passes over the key index | $1,170 |

Settling is the least certain item. At this size a round begins at every 20 million keys, so about every six minutes. With no record-key index
it reads the key column of the whole table, 600 GB in 2 million GETs, so build that index first. With it a round reads the index, 200 GB, and
fetches only the rows that it names. Each worker that takes part also reads the round's keys, from a few large [packs](../../docs/lookups.md). The table leaves out
settling's GETs at this size: a million for each round would add $3,000 a month.

## Sizing

These rules come from the measurements in [performance/scale.md](scale-0.1.md). `bench/scripts/machines.sh` shows the JVM options that they used.

On virtual machines, have servers and writers touch their heaps at the start (`-Xms` equal to `-Xmx`, and `-XX:+AlwaysPreTouch`). Fresh memory can be
seven times slower to fill, and a growing heap then stalls commits.

A server that starts with no index in any table first rehearses a build in memory, so that commits don't wait for that code to load. Its log names that table `warm-up-in-memory`.

| What | Rule |
| --- | --- |
| Worker memory | 1 GiB of heap, plus 1 GiB a core. It does not grow with the table. |
| Worker cores for a build | Rows, divided by the seconds allowed and by the rate per core. Over a network that was 1.2 to 2 million rows a second for a UUID key, and 2 to 3 million for a postcode. The lower figures are for 128 cores. |
| Standing worker cores | With no record-key index, settling and compacting 3 billion rows under the usual ingest kept 8 cores' slots full. |
| Store bandwidth for a build | About 35 bytes a row for a UUID key (21 read, 14 written), and 12 for a postcode. Workers also exchange 8 and 4, which come from the store if they cannot reach each other or have no room to keep them. Other columns are not read, so the width of a row hardly matters. |
| MinIO servers | One of 4 cores moved about 300 MB/s of a build's traffic at 60% of its CPU. |
| Store space for a build | About twice the finished index, until the next cleanup. |
| Server heap | A third of it is cache. 823,000 files kept 0.9 GB live in a heap of 5 GB; give such a table 8 GiB. |
| Server cores | 4 for commits at any realistic rate, and for 500 workers. For lookups, see [performance/lookups.md](lookups-0.1.md). |
