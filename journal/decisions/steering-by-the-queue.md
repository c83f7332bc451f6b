# Steering by the queue

## The problem

In 0.4.0 the import and both builds of 200 million rows took 36 s under ingest, and the builds alone 8 s with none. Five mechanisms held them back, and the promise on p99 was still not shown.

| Mechanism | What it cost |
| --- | --- |
| A quarter of the slots on the sequencer's machine | 3.1 times on a folder, for no gain that could be seen |
| A limit on requests, steered by the worker's own latencies | S3's random times passed for a queue, so a worker of any size got about 15 requests |
| A ceiling of one request at a store that seemed nearby | [Up to 34 times](../bugs/one-quick-reply-throttled-for-good.md) |
| A looser limit at every other bucket | It held lakes that no commit touches |
| Pauses, also of remote workers' requests | The share of the time that writes fill |

A followed table's writers got nothing, since all five began with a commit of ours.

The three limits had one cause. A worker reads when it is busy, so its own latencies [cannot tell its load from the store's](isolation.md#a-ceiling-for-nearby-stores), and each patch guessed at the difference.

## What a commit waits for

It waits for a core, for its turn in a store's queue, and for retries after a 503. Each now has one mechanism: low priority with pauses on the sequencer's machine, one limit for each endpoint, and [a pace for each prefix](sharing-a-prefix-with-writers.md).

| Signal of a queue | Verdict |
| --- | --- |
| The commits' own times | [Tried before](steering-the-pace.md). Seven a second are too few, pauses hide the harm from most of them, and a followed table has none. |
| The worker's requests | It is what failed. |
| Pings from each worker | They wait for that worker's cores, network and collector, and their number grows with the cluster. |
| **Pings from the server** | Taken. They go the way of a commit's requests, 50 times a second, and are all alike. |

I had rejected pings once, as more load on a store that is short of room. They are reads of an absent object, and are sent only while workers have tasks and a table has writers.

The server adds up, for each ping, the logarithm of what it may take over what it took. Both get 5 ms added, for the rest of a commit's time, and it may take 12% more than usual. Workers get that running sum with their polls, so a lost reply loses nothing.
Each multiplies its limit by the exponential of the change. The server so needs to know neither how many workers use a store nor how much.

- **What is usual** is measured every 30 s, by 64 pings while workers keep to one request for each lane. That takes under half a second. A least-ever time would stick to one lucky reply, and a moving one would learn the queue.
- **A limit grows only to 1.5 times what is in use.** Otherwise a calm spell would let the next burst through.
- **Who is writing** is read from each open table's snapshots, so a followed table needed no code of its own.
- **Lookups** get the same mechanism with 400 ms added in place of 5, which allows a queue of 50 ms. The [failover check](passing-the-failover-check.md) had needed that limit. It now applies only while that server has lookups.
- **A folder** is not pinged, since only writes queue at a disk. It takes two writes at a time from each worker, and any number of reads.
- **A request that hangs** loses its place after 2 s. With one limit for all tables, one table's silent files would otherwise stop the others.

## In the model

`StoreQueuesTest` runs the real classes on the simulated clock. A commit is five requests in turn. These are the figures of its seed, with the constants that I first wrote down.

| Store | Rise of the p99 | Share of the store's speed, or of the unlimited one |
| --- | ---: | ---: |
| Nearby, 8 cores, no limit | +346% | 99% |
| The same, one worker; four | +12%; +17% | 93%; 89% |
| The same as a followed table's lake | +14% | 93% |
| 30 ms away with S3's spread, 4 cores | +10% | 89% |
| The same with no queue | | 97% |

## On real processes

The main job on 200 million rows, with 16 cores for the nodes and 8 for MinIO. Each variant is one run, of a cluster's first builds and its second. The switches were throw-away ones.

| Variant | Both builds, s | Median write of parts, idle / building, ms |
| --- | --- | --- |
| No ingest | 7.7; 6.1 | |
| The limit, and no pauses | 10.1; 6.0 | 35 / 51 |
| Pauses, and no limit | 10.5; 7.4 | 34 / 40 |
| Both, as the machine's first run | 15.7; 9.0 | 29 / 42 |

So the pauses stay, though they cost about a fifth. Most of the rise with none is the writer's own computing. These runs are too short to show what the limit gains on a MinIO of that size.

The first builds took up to 55 core-seconds more than quiet ones. I had blamed the compiler, but a profile of a smaller run showed settling. As soon as the key's index had its entries, a round read all of it, outside the slots, while the other build was still merging.
That round now waits for such a build, unless the tail is long. I did not time this change alone. With it, and with one pass for both builds, the import and the builds took 11.5, 12.4 and 12.5 s, and 35.2 s in one run of 0.4.0 between them.
The goal was 12 s. Warm, quiet builds take 6.1 s, pauses make that 7.4, and the import adds 1.2. The other 3 to 4 s come with young processes.

## What is left of the rise

[The manual](../runs/customer-and-ingest-0.5.md#ingest-during-a-build) has the runs. All six rises are under 20%, and only the followed table's interval ends there. At 2,000 writes a side an interval is 20 to 40 points wide, so showing a rise of 10% takes runs several times as long.

- On MinIO, 9 of the 22 slowest narrow writes fell in the first two of 30 builds, and 18 were by writers that only name a file. Those give no notice, so no pause shields their upload.
- Their median rose by only 2 ms with narrow rows, but by 9 ms with wide ones, where writers and nodes shared two cores. Allowing pings less than 12% is the next thing to try there.
- The first run of a followed table gave +133%, with a control of -65%. The benchmark's own expiry deleted files while it held its writers' lock, and one commit in a hundred merged all manifests. With both in small steps the idle p99 fell from 760 to 140 ms, on another machine.

The failover check has not been run on this design, and neither has any cluster of separate machines. Each worker always has one request for each lane, so a hundred of them can still crowd a small store.

## The failover check

The first run on this design failed, with 10 faults of the 20 that it needs. The shell that had started it ended while a server was frozen, so the kernel sent that orphaned group SIGHUP, and the server left with status 129.
Its ten faults paused commits for at most 1.7 s and lookups for 0.2 s. Started under `setsid`, with no change to the check, it passed: 22 faults, 1.7 s and 0.9 s. Both ran on a folder, on 32 cores.

## A second look at the rise

**The main job on a followed table had no limit at all.** I read `tidemark_store_limit` each second at full size. Through imports it was 28 to 77, but for the moments of a measure, and through followed backfills 0.
Who is writing is read from the table's snapshots, and a follower that waits for its index has only one. The source's commits took 0.4 to 2.7 s at the median in those jobs. Such a table now counts as written.
That was not run again at full size. The benchmark's writers take turns under one lock and share their process with the gateway, so the store may not be all that they waited for.

**A lower priority did not help.** The first probe of priorities had compared only medians. A new one timed 16 ms of work with a dozen wake-ups, beside six spinners on three cores. Then two clusters ran side by side, each on four cores with four more for MinIO.

| Background threads | The probe's p50 and p90, ms | Real writes' p50 and p90, idle | The same in builds | Rise of the p99, from 580 writes |
| --- | --- | --- | --- | --- |
| None | 16.4, 16.6 | | | |
| Nice 10 | 16.1, 25.3 | 25.9, 40.4 | 28.9, 51.1 | +27 (-5 to 45) |
| Nice 10, slices of 10 ms | 15.9, 22.5 | | | |
| Nice 19 | 15.9, 16.1 | 24.5, 37.7 | 29.3, 52.0 | +39 (0 to 76) |
| `SCHED_IDLE` | 15.9, 16.0 | | | |

So what is left on a nearby MinIO is probably no wait for the worker's threads, and nice 10 stays. In another run, on three busy cores, the p99 rose by 3% (-9 to 20). There the p90 of uploads rose by 3.6 ms, and that of commit calls by 1.6 ms.
The writer's own entries and the store's queue remain as suspects.

With S3's delay, 2,757 idle writes and 2,891 in builds gave +4% (-4 to 18), on three cores of a busy machine. That run had 18 cycles, and a verdict needs 20.

`EndpointLimitTest` went with the limit that it tested. `StoreQueuesTest` replaces it.
