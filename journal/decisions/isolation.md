# Isolation in place of steering

## Problem

[Steering a pace by commit latency](steering-the-pace.md) had grown to 22 classes and 1,500 lines, and [missed the promise in 10 runs of 36](../runs/ingest-0.1.md). Its benchmark could not rank designs, since
one run's idle windows differed by as much as the promise allows. And the largest harm at full size was no build's: one analyst's lookups on the sequencer's server made writes four times as slow.

## An instrument first

`bench rise` alternates short idle windows with builds, and draws whole cycles anew for a 95% interval, since slow writes come in bunches. Its control compares the halves of the idle windows.
A separate control of equal size would have made each run half as long again. Its first version timed the quiet builds first. That warmed the nodes and hid a young process's first build, so they come last.

With 2,000 writes a side an interval is still 15 to 40 points wide. So one run of 15 minutes shows a rise under about 5% to be safe, and cannot tell 10% from 25%. In two of eight runs the control's interval just
missed zero, on the low side: the first half of an idle window was slower. Something of the cycle before lingers there, which flatters a rise a little.

All rises below are of the write p99, in percent, at 6.7 commits a second. Each is one run on a virtual machine of its own, and those differ in speed several times over.
The *factor* is a build's time for each row under ingest, over that with none.

## Three designs

All have tasks at nice 10, and a limit on requests in flight for each endpoint that commits use too. The worker steers it by its own latencies, against the best that each size of request has had.

| Design | Folder, narrow | MinIO, narrow | MinIO, wide |
| --- | --- | --- | --- |
| The pace, with standing still (`be1085b2`) | +7 (-12 to 28); factor 1.5 | +12 (-6 to 25); 3.8 | +16 (-5 to 30); 3.7 |
| 1. The limit alone, shrinking at 1.5 times the best latency | +19 (10 to 34); 1.35 | +61 (34 to 87); 1.2 | +19 (7 to 28); 2.3 |
| **2. That, and standing still** | +6 (-14 to 29); 1.5 | +21 (11 to 33); 1.5 | +8 (-3 to 14); 5.1 |
| 3. Standing still, one request at a time, and `SCHED_IDLE` | +32 (20 to 42); 1.5 | -1 (-17 to 24); 4.5 | +1 (-7 to 5); 7.6 |

The first and third were throw-away switches on the second, which became `e593ec63`.

- **Standing still earned its place.** Without it the median write rose by 23%, 32% and 14%, and with it by 9%, 9% and 0%. Medians are far steadier than these p99s.
- **The pace showed no gain that the intervals could confirm,** and on MinIO narrow builds took 2.5 times as long with it. It went, with the writers' times in their tokens. The package has 470 lines now.
- **The third design is the safest on MinIO.** But one request at a time cannot feed upkeep at ten times the rate, and threads under `SCHED_IDLE` starve beside any busy neighbour. We took a step towards it: the limit shrinks at 1.25 times.
  Its +32% on a folder was on a machine whose writes took 8 ms, where the few milliseconds that a stop takes to arrive weigh most.

With S3's delay the limit first swung between 1 and 21, and left the worker half idle. The worker's own load and the delay's long tail passed for a queue. So a distant store now has some places whatever it seems to do.

## The sweep

Both sides ran on top of settling by key range. The new one is `e593ec63`.

| Set-up, narrow rows | The pace | Isolation |
| --- | --- | --- |
| Separate machines, one store with delay | No rise, as the run was cut off; builds of 20 s | +27 (10 to 40); 19 s |
| Separate machines, stores apart | +9 (-6 to 23); 25 s | **+256 (38 to 343)**; 10.5 s |
| One machine, MinIO | Cut off; 50 s | +20 (1 to 40); 15 s |
| One machine, a folder | Not run | +22 (13 to 33); 8.7 s |
| Separate machines, ten times the rate | Failed | Failed |

Wide rows with stores apart gave +55 (9 to 128). Only the first of these causes was traced:

- **Stores apart was a loss against the pace.** [The limit had let bursts through](#a-ceiling-for-nearby-stores).
- **With S3's delay** writes leave no gaps, and a MinIO of 4 cores stood in for S3. Some fifteen large reads at once can saturate that, while the delay hides its queue from the limit. But three later runs with about as many requests in flight gave -9 to +1, so the +27 may have been those machines.
- **On one machine** what is left is the stop's delay, the writers that give no notice, and the entries. The folder gave +6 before settling ran every two seconds, and +22 after, within each other's noise.
- **Wide builds are slow by the factor** because they take only about a second when quiet. Under ingest they also read each new commit's file, between stops.
- **At ten times the rate** one worker of 8 cores fell behind with settling under both designs, while only 20 to 45% busy. Lookups were refused for the tail's length, or the store's 32 GB filled up.
  One machine was not run at that rate.

Not measured: the rise with both indexes ready, and many workers on one endpoint. Each always has one request in flight there, so a hundred can saturate a small store.

## A ceiling for nearby stores

A throw-away trace recorded every store request, task, stop and write, and each machine's CPU ten times a second. It stayed on in the runs below.

**The slow writes fell in bursts of the worker's small reads from the upload store.** Backfills and settling's first step read hundreds of recent files at once. The limit allowed 25 to 32 requests in flight on 2 cores, which were then
50 to 87% busy, and a writer's put took up to 160 ms in place of 20. The sequencer wrote under one more log object a second than when idle, and no slow write that we examined met cleanup's deletes.

The limit looks for a queue in the worker's own latencies. But a read takes 4 ms from a calm worker and 15 ms from one whose cores and network are busy, and a worker reads when it is busy. So the limit learned the busy time as the best.

These runs had only 500 to 850 writes a side, each on machines of its own, so the p90 says more than the p99. None repeated the +256.

| Narrow rows, stores apart | Most in flight | Rise of the p50, p90 and p99 | Builds, s |
| --- | --- | --- | --- |
| As in the sweep | 25 | +9, +21, +42 | 12 to 17 |
| Our guess, `aebb4586`: every worker stands still, and no sure places | 32 | +11, +11, +22 | 33 to 41, on slow machines |
| That, and a limit at the data store too, in case the tunnels were full | 21 | +25, +23, +32 | 16 to 33 |
| That guess, and one request for each lane | 2 | +6, +17, +12 | 21 to 25 |
| A ceiling of one, and no stops | 2 | +8, +8, -2 | 19 to 36 |
| A ceiling of one, and stops for requests only, up to 75% of the time | 3 | +5, +4, +6 | 24 to 35 |

`64bba0e0` took the ceiling, and on other machines stops only the requests, since their CPU slows no write. The ceiling is one request for every ten commits a second, so that upkeep's room grows with ingest. That slope has not been measured.
Large reads keep the old limit, since a caller waits for them. With S3's delay a ceiling of 4 gained nothing (-2 against -4) and made builds a third longer, so it lifts with the distance. Our first bound for "nearby", 8 ms, failed
on two machines of four, whose busy workers never averaged less. It is 16 ms. Buckets on AWS are exempt, but another large store that answers as quickly gets the ceiling.

[The manual](../../docs/performance/build.md#ingest-during-a-build) has the long runs. We ended the narrow ones on separate machines before their quiet builds and their last check of answers.

- **The price is speed.** With stores apart the median narrow build took 44 s in a run of 22 minutes, against the sweep's 10.5 s and the pace's 25 s in runs of 15, on smaller tables. Here each build reads every recent file, one at a time.
  On one machine with MinIO the factor went from 2.1 to 3.0, for a rise of +17 against +20. And one request that hangs holds up its lane at that endpoint.
- **Stops end just when they are needed.** Once slow writes fill half the time, nothing waits for them. In the wide run the 8% of writes with no stop had a p99 of 162 ms, and the others 103. Cause and effect are mixed there.
  Allowing 75% gave +2 (-2 to 11) against +6 (-7 to 14). On the machines that had given +27 it gave 0 (-19 to 13), but their host stole less by then. That shows no sure gain, so it stays at half. Try it first on wide rows.
- **Writers that only register files are many of the slowest writes.** They give no notice, and their commit makes six requests in a row, so each small delay counts six times.

## Heavy reads

| Option | Verdict |
| --- | --- |
| Threads of low priority in the server | Not built. A starved thread holds up locks, shared loads and the JVM's safepoints. |
| A few turns to compute | Not built. It misses the S3 client's CPU, and a reader that stalls keeps its turn. |
| Send them to another server | A lone server has none. |
| **Meter each request's threads, and let large ones wait between steps (`eb7cad13`)** | Taken. It counts all their CPU, and they hold nothing while they wait. |

| On a folder | No bound, 10 cycles | An eighth of the cores | A quarter |
| --- | --- | --- | --- |
| Postcode lookups | +33 (17 to 48); 0.4 s each | +1 (-9 to 15); 3.4 s, on a machine half as fast | +9 (0 to 19), and key lookups +14 (4 to 26); 1.3 s |
| Scans | +20 (3 to 40); 1.1 s | -1 (-20 to 19); 7.2 s, on that machine | |
| Stalled downloads | +66 (18 to 158) | +3 (-4 to 11) | |
| Iceberg plans | +62 (37 to 117); 6 s | **+32 (16 to 47)**; 11.5 s | |

With no bound and S3's delay, lookups gave +143 (67 to 150). We kept the eighth, since the promise comes first. The price is that large reads on a busy sequencer take several times as long, so the goal of 10,000 scattered rows in 2 s
holds only on other servers. Plans still miss, probably for steps that are too long, or for the delete files that they write. They were measured before the planner could hand out rows.

## Rehearsals

Fresh clusters built both indexes of 10 million rows under ingest, five or six times for each variant, by turns on two machines. Figures are the median and the range.

| Variant | Mean write in the build's first 2 s, over the idle median, ms | First build, s |
| --- | --- | --- |
| All three rehearsals | 8.9 (1.3 to 9.5) | 3.6 (2.8 to 3.8) |
| Not the server's | 11.8 (9.6 to 17.4) | 3.8 (3.1 to 4.3) |
| Not the worker's | 10.9 (6.6 to 13.1) | 4.8 (4.3 to 6.1) |
| Not the writer's | 8.8 (5.5 to 10.6) | 3.6 (3.1 to 3.9) |
| The JDK's ahead-of-time cache in place of the server's and the worker's | 12.1 (11.3 to 15.8) | 4.2 (3.8 to 4.5) |

The server's and the worker's stay. The cache lost [again](first-build.md), though it was trained on this benchmark. The writer's showed nothing and went (`f69c7d7e`).
The entries that a sequencer [encloses in merges](what-entries-cost-a-write.md#merges) stay for the request that they save for each commit and index, and a part's delayed rows for their 0.2 to 0.5 ms. Neither was measured again.

## Low priority starved settling

A [history check](../runs/promises-0.3.md) failed on cores that other programs kept busy. No answer was wrong, but one table's settling finished twice in 300 s of faults, and its reads were turned away until 21 s after the last.
Tasks ran at nice 10, so they got about a tenth of the share of each restarting server's thread, and no round ended before the next fault. The same seed on free cores kept under 4,300 keys unsettled.

Maintenance that is behind already stopped yielding in every other way, so it now also runs on threads of normal priority. A thread cannot raise its own priority again, which is why those are a pool of their own. Builds and large lookups stay low.

| The same seed, beside eight busy loops on its eight cores | Most unsettled keys | Reads turned away | Longest `SettleRange` | Verdict |
| --- | ---: | ---: | ---: | --- |
| Before | 31,155 | 246 | 5.2 s | Passed, since the refusals came during the faults |
| After | 14,236 | 0 | 1.7 s | Passed |

Each is one run. `cluster up` starts the whole worker at nice 10, so there this changes nothing. What it costs commits on a shared machine while maintenance is behind was not measured.
