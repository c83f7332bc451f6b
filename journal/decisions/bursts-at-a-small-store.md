# Bursts at a small store

## Problem

A build raised the p99 of a followed table's writers on a small MinIO [by 34 to 70%](../runs/the-main-job-and-smaller-allowances.md), and smaller allowances in `QueueGauge` had not helped. In two runs of `bench customer` the source's writes took seconds. [An earlier trace](what-slow-commits-wait-for.md) had covered own tables, and had not looked into MinIO.

## The trace

Commit fda163e06, which is not on the main line, notes every request of every process to the store, and the steps of each write with its thread's time on a core and in line for one. A script adds MinIO's collections and each core's ticks.
The machine was an AMD EPYC virtual one that did nothing else. Five set-ups ran side by side for 200 s, each with two cores for the writers, two for the nodes and two for MinIO.

These are the followed table's writes, in milliseconds. The last two columns are the time in which the write overlapped those things.

| Writes | All | On a core | In line for a core | The writers' lock | The store | MinIO collects | A worker puts over 1 MB |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Idle, mean of 494 | 76 | 21 | 2.4 | 0.2 | 18 | 0.3 | 0 |
| Building, mean of 522 | 85 | 23 | 2.7 | 0.2 | 24 | 4.7 | 16 |
| Idle, the slowest 3% | 121 | 43 | 12 | 1.3 | 29 | 1.6 | 0 |
| Building, the slowest 3% | 138 | 39 | 12 | 0.4 | 52 | 22 | 32 |

**Only the time at the store grows.** The writers' cores and their lock do not, and the catalog is part of the rest, which is as long as before. An own table showed the same: its slowest writes spent 43 ms at the store in builds and 20 ms otherwise.

MinIO's two cores were only 42% busy in those builds, and a ping took 1.8 ms on average. The harm comes in bursts of tens of milliseconds, in which both cores are taken. The gauge steers by the mean of logarithms, so it hardly sees them. There were three kinds.

- **Large puts, and the reads ahead of two tasks at once.** A put costs MinIO 3 ms of a core for each MB.
- **MinIO's collections,** which take about 47 ms and came once a second in place of once in five. It allocates 1.1 MB for any read of a large object, and about 0.3 MB for a small one. A build made 490 reads a second.
- **The server's own reads,** which no limit covers. When an index became ready, `CacheWarmer` asked for all its directories at once. This explains why slow writes gathered at the end of a build.

The trace also showed that two indexes read each small file twice. A file with no page checksums is read in whole blocks, which the ranges that a shared pass kept did not cover. Iceberg's own writer makes such files.

## Options

In commit ca06d7268 each build takes the next of five variants, so that drift falls on all alike. Three followed tables and two own ones ran side by side, three times for 185 s, with seeds 8201 to 8203. Idle windows were shortened, and each run's first build is left out. Every answer was right.
The slowest 3% are given as their mean, which is steadier than the p99. A build's time is the median for ten million entries.

| Variant | Followed: writes | p99 | Slowest 3% | Build, s | Own: writes | p99 | Slowest 3% | Build, s |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| No build | 1,613 | 113 | 117 | | 983 | 64 | 65 | |
| As before | About 900 | 148 | 145 | 1.85 | 817 | 74 | 76 | 1.40 |
| A: directories two at a time, no second read, and records of debt that wait for company | About 1,000 | 149 | 144 | 1.52 | 731 | 68 | 66 | 1.74 |
| A, and one large put at a time | 1,078 | 132 | 130 | 1.53 | 652 | 60 | 61 | 1.49 |
| A, and large puts sent at 200 MB a second | 1,078 | 152 | 148 | 1.63 | 605 | 64 | 63 | 1.55 |
| **A, one large put at a time, and one request for each lane** | 1,208 | **119** | **118** | 1.83 | 602 | 66 | 63 | 1.65 |

The output was cut before the followed row "as before". Its latencies are those of the first two runs, and its build's time is that of the first, in which A took 1.64 s. The parts of A were not timed alone.

- A alone removes the rise of an own table, whose tasks stand still for writes. It cuts a followed build's reads from 430 to 290 a second, and leaves that p99 as it was.
- Pacing the puts lost. I had expected it to keep one core free. Probably each put then meets more writes and more collections.
- Only the last variant brings the followed table under 20%, and it makes that build a fifth slower than A does.

## The decision

The first two parts of A went in. The third would have touched the end of every followed build, for about 4% of one of MinIO's cores.

The last variant went in as a ceiling in `EndpointLimit`: **while writers use a quick store, a worker sends it one request for each two slots.** A part of an upload holds a place, so at one place large puts go one at a time, though each lane still has its own.
The ceiling rises with the square of the store's time from about 3 ms, so it does not hold a distant store or one of slow disks. [An earlier ceiling](../bugs/one-quick-reply-throttled-for-good.md) stuck to one quick reply. This one follows each measure.

It goes by the worker's size, and not by the store's. Many workers, or large ones, can still send a small store bursts that the gauge does not see. A gauge that steers by the slowest pings would cover that, and was not built.

With the ceiling, `StoreQueuesTest` drew other random numbers and failed. One lucky measure of a distant store had slowed the workers by a sixth until the next, which no other of 80 runs showed. The test stayed as it was.
`QueueGauge` now blends a measure with the one before, as far as chance explains their difference. The worst of 80 seeds then lost 6%.

## The closing runs

The plan was two runs of `bench/scripts/rises.sh` with `--max-seconds 420` in place of 700, and seeds 8401 and 8402. None was repeated or left out. The code was 87128ad1f.
The machine's memory had been touched once beforehand, and its host took under 0.04% of the time. All twelve reports were right. [The manual](../../docs/performance/build.md#ingest-during-a-build) has the pooled figures.

| Set-up | Writes | p99, ms | Rise, % | Control, % | Build over quiet | Longest lock, ms |
| --- | --- | --- | --- | ---: | ---: | ---: |
| Folder, narrow | 1,114, 1,125 | 39, 41 | 7 (-6 to 22) | -4 | 1.59 | 15 |
| | 1,126, 1,135 | 40, 42 | 6 (-4 to 23) | 12 | 1.43 | 17 |
| Folder, wide | 1,081, 1,072 | 42, 42 | 1 (-12 to 22) | -12 | 0.96 | 11 |
| | 1,133, 1,126 | 40, 41 | 3 (-7 to 25) | -4 | 1.14 | 12 |
| MinIO, narrow | 1,089, 1,111 | 66, 74 | 13 (0 to 31) | 2 | 2.48 | 27 |
| | 1,088, 1,105 | 71, 74 | 4 (-16 to 35) | -12 | 2.75 | 13 |
| MinIO, wide | 1,000, 1,007 | 70, 78 | 11 (-3 to 29) | 14 | 6.69 | 22 |
| | 1,096, 1,102 | 70, 75 | 8 (-11 to 21) | -11 | 5.45 | 22 |
| MinIO, followed | 1,145, 1,150 | 120, 150 | 25 (3 to 61) | 19 | 1.74 | 39 |
| | 1,154, 1,161 | 119, 127 | 7 (-14 to 20) | 11 | 1.73 | 18 |
| MinIO, delayed | 795, 811 | 460, 526 | 14 (1 to 33) | -12 | 2.34 | 218 |
| | 836, 839 | 495, 516 | 4 (-4 to 18) | -1 | 2.11 | 253 |

**The closing runs do not bear the trial out.** The followed table's p99 rose by 15%, where the last variant had given 5%. That variant was the best of five, and it had the third part of A and one large put across all lanes, which the product lacks. These runs also count each first build.

**The ceiling cost far more than I had expected, and own tables show no gain from it.** The traced runs before it had builds of 1.2 times a quiet one's for the followed table, 2.0 for narrow rows and 2.1 for wide ones. Wide rows were not among the variants, which was a mistake, since their build is mostly small reads.
The delayed table's went from 1.8 to 2.2 though the ceiling does not reach it, so not all of the difference is the ceiling's. The versions did not run by turns.
The ceiling should probably hold only where a followed table's writers are. A worker is not told that today.

We weighed taking it out before the release, and kept it. The commit p99 is a promise and the build's time a goal, most users follow a table, and that set-up had risen by 31% or more in every series without it. On 16 cores [the main job's builds](../runs/the-main-job-of-0.6.md#narrow-rows) took as long with it as 0.5.0's.

## Wrong guesses

- **"Iceberg's library sleeps 10 ms at a time, which magnifies small delays."** With its work on one thread the idle p99 fell from 124 to 71 ms, and the rise grew from 14 to 57%. Those sleeps make the set-up milder. It was left as it was, so that figures compare, and **quicker writers can see a larger rise than the manual's.**
- **"It is all MinIO's collector."** With `GOGC=800` collections almost ceased, and those quicker writers' p99 still rose by 48%, on a busy host.

## The seconds in `bench customer`

Four traced runs of the followed job gave these times during the job.

| The nodes' cores lost to the host | Write p50 and p99, s | Share of a write's mean time in the writers' lock |
| ---: | --- | ---: |
| 22 to 25% | 3.9, 6.5 | 91% |
| 9 to 11% | 1.6, 3.9 | 87% |
| None | 0.10, 0.85 | 42% |
| None | 0.12, 1.4 | 60% |

The benchmark's 200 writers commit one at a time, 6.7 times a second, and share their process with the gateway. Once a commit takes 150 ms they queue behind each other without bound. So the seconds are that queue, and came only while the host took cores away.
The last two runs also had the benchmark on cores of its own, so the two causes are not told apart. No version was compared, and the benchmark was not changed.

## What is left

With S3's delay the rise is at the log. A build writes about six slots of its own, for its plan, its barriers, its locked steps' times and its readiness, and a commit that comes meanwhile waits for them. A commit's wait for the sequencer rose from 111 to 138 ms on average.
The records of lock times could ride with a commit. That was not tried.

Cleanup reads both copies of each unsettled key set, eight at a time. That burst is among the slowest writes of an own table, with a build or without.

## The failover check gave no verdict

It ran once on one MinIO in memory, with its own load and seed 8301. The code was 0985f8fac, which is 87128ad1f with the trace. The machine's 32 cores waited for their host for 23% of the time.
A limit of 690 s that I had set ended the run before it judged its record, so no pause was measured. From 150 s on, at least two of the benchmark's lookups failed as cut short, which would have failed the check. The servers called the store slow twelve times, and gave up their tables twice.
So [the pause of 5.0 s](../runs/commit-p99-with-the-log-by-terms.md#the-failover-check) is still unexplained. The check was not run on a folder.
