# Ingest during a build, release 0.1

These runs are of release 0.1.0 and the commits that led to its update. They describe that code, not today's.

The promise is that commit p99 rises by less than 20% during a build, and the goal is 5%. With the writers, the store and the workers all on one machine,
**the promise did not hold in every run.**

| Rate | Runs | Median rise | Under 5% | 20% or more |
| --- | --- | --- | --- | --- |
| Standard | 25 | +12% | 7 | **9** |
| Tenfold | 11 | +7% | 4 | **1** |

[On separate machines](scale-0.1.md#three-billion-rows) the one run, of an earlier commit, gave +4%.

Below, a rise is given for each run, and other columns have the range over the runs. Pairs are idle / building, in milliseconds. A *write* runs from when it was due until it is
acknowledged, and a *call* is the commit call alone. *Ready* is the rise of the write p99 with both indexes ready, whose goal is 10%; only some runs measured it.
Every build ended, and every answer was right.

## The standard rate

| Table, store | Rise of the write p99, % | Write p50 | Write p99 | Call p99 | Both indexes, s | Longest locked step | Ready, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Narrow, folder | +3, +6, +6, +7, **+28**, **+30** | 20-26 / 22-28 | 34-50 / 37-53 | 15-21 / 16-21 | 16-116 | 18 | +2, +6 |
| Narrow, folder with delay | -3, +2 | 219 / 224 | 440-458 / 445-450 | 369-382 / 369-377 | 34-49 | 179 |  |
| Narrow, MinIO | +3, +14, **+22**, **+36**, **+44** | 26-50 / 27-49 | 49-121 / 59-175 | 32-67 / 34-95 | 28-122 | **53** | **+38**, -12 |
| Narrow, MinIO with delay | +12, **+27** | 234-238 / 252-267 | 463-501 / 521-633 | 375-440 / 436-495 | 18-90 | 306 |  |
| Wide, folder | +4, **+27** | 25-32 / 26-33 | 39-101 / 41-128 | 12-26 / 12-39 | 0.2-30 | 25 | **+28** |
| Wide, folder with delay | -1, +6 | 222-227 / 232-238 | 434-457 / 452-460 | 359-371 / 366-385 | 3-27 | 281 |  |
| Wide, MinIO | +14, +16, **+23**, **+26** | 34-48 / 35-51 | 60-85 / 74-108 | 30-46 / 33-52 | 1.3-34 | **59** | 0 |
| Wide, MinIO with delay | +4, +11 | 231-243 / 250-264 | 468-525 / 521-549 | 379-423 / 421-451 | 3-37 | 359 |  |

## The tenfold rate

| Table, store | Rise of the write p99, % | Write p50 | Write p99 | Call p99 | Both indexes, s | Longest locked step | Ready, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Narrow, folder | -12, +7 | 25-39 / 28-39 | 46-154 / 49-136 | 26-45 / 23-42 | 40-218 | 15 | -7, **+44** |
| The same, all writers unaware | -4 | 33 / 32 | 57 / 55 | 39 / 39 | 44 | 9 |  |
| Narrow, MinIO | +11 | 39 / 39 | 74 / 82 | 50 / 56 | 138 | 11 |  |
| Narrow, MinIO with delay | 0 | 285 / 288 | 535 / 533 | 454 / 473 | 44 | 134 |  |
| Wide, folder | +12, **+30** | 29-41 / 44-47 | 58-76 / 65-99 | 16-28 / 19-37 | 1.2-17 | 18 | +6, **+173** |
| Wide, folder with delay | -3 | 292 / 291 | 516 / 501 | 420 / 414 | 21-22 | 84 |  |
| Wide, MinIO | +12, +13 | 36-56 / 40-58 | 64-100 / 73-112 | 37-63 / 41-67 | 42-53 | 14 | +4 |
| Wide, MinIO with delay | +6 | 273 / 281 | 488 / 518 | 426 / 459 | 21-25 | 249 |  |

Two runs of the narrow table on a folder are left out, one of them with delay. The benchmark's one JVM for all 200 writers had not worked off the backlog of its cold start, so the idle p99 was 19 and 37 s.
In the second that lasted through the build (40 s). The rows that each part [holds back](../decisions/what-entries-cost-a-write.md), up to 2 MiB, may have filled its heap. In the run of -12%, writes took twice as long for minutes after the first build.
One run of `a445166` showed neither, and gave +3% while building and +3% when ready, so a loss at this rate is not ruled out.

## Against workers that never stand still

`a445166` and `249fc8f` ran by turns on a 32-core machine that ran nothing else, with the narrow table at the standard rate, on a folder and on a MinIO of 4 cores side by side.
With `MIN_COMMITS=750` a window had only 765 to 1,842 commits. *Wait* is the time for which the machine's CPUs waited for their host's. The older benchmark also asked for a build's status more often.

| Version | Wait, s | Folder: write p50; rise of the p99 | MinIO: write p50; rise of the p99 |
| --- | --- | --- | --- |
| `249fc8f` | 1 | 22.0 / 22.0; +9% | 27.5 / 27.9; -2% |
| | 6 | 21.5 / 20.5; -4% | 26.8 / 26.4; +1% |
| | 289 | 29.6 / 35.8; **+48%** | 38.7 / 44.2; +9% |
| `a445166` | 1 | 21.1 / 23.9; +16% | 27.0 / 29.8; **+27%** |
| | 35 | 20.3 / 25.7; -9% | 29.4 / 31.3; -10% |
| | 104 | 21.5 / 28.0; **+137%** | 33.5 / 33.2; -37% |

Builds took 22 to 64 s against 22 to 149 on the folder, and 11 to 53 s against 9 to 69 on MinIO.

## What sets these figures

- **The machines vary by as much as the promise allows.** In the 25 runs at the standard rate, the p99s of the odd and the even idle windows (from `--list-commits`) differed by 10% at the median, and by over 20% in three.
  In the three misses on a folder at that rate, writes were slow for stretches that reached beyond the builds or went on while the build had yielded. The miss at the tenfold rate is like that too: every write
  took twice as long from the 120th second on. The runs above suggest the host as the cause, but that was not measured in these.
- **On a folder a build itself adds little:** the journal measures [the backfill](../decisions/standing-still.md#what-is-left) and [the writers' entries](../decisions/what-entries-cost-a-write.md) apart.
- **On 2 cores, MinIO's garbage collector sets the p99,** and any further load raises it. Those misses are probably at least partly the build's doing. Give such a store more cores, or give the log and uploads
  [stores of their own](../../docs/deployment.md).
- **Yielding costs time.** Compare the times [with no ingest](build-0.1.md). A build also yields when writes are slow for another reason. At the tenfold rate,
  settling and compaction can need most of the 8 cores, and the build of 218 s most likely waited for them.
- A p99 can fall because upkeep runs in the idle windows too, and has fewer slots during a build.
- A locked step includes its put, so it follows the delay of a slow store. The goal of 50 ms on a local store was missed in two runs, both on that MinIO.
- After a build at the tenfold rate on MinIO, the first lookups, which load a long tail, can [hold up writes for seconds](../decisions/standing-still.md#what-is-left). They lie outside the windows.

## Method

```sh
bench/scripts/ingest.sh narrow folder 10   # or wide, minio, 1; add --store-delay, --unaware-percent 100 or --ready-seconds 1
```

Commit `249fc8f`, on AMD EPYC virtual machines with JDK 25, whose hosts had other work. Each run at the standard rate had a machine of 8 cores (`MINIO_CPUS=6-7`) and a `SEED` of its own, and the wide table on MinIO had
`BENCH_DIR` on a disk. Those at the tenfold rate had 14 cores of 32, two at a time. Only the runs on a folder with -12% (`MIN_COMMITS=4000`) and +12% had their machine to themselves.

| Store, rate | Cores that the server and the worker share | Writers' | MinIO's |
| --- | --- | --- | --- |
| Folder on a disk, tenfold | 8 | 6 | |
| Folder on a disk, standard | 4 | 2 | |
| MinIO, tenfold | 5 | 5 | 4 |
| MinIO, standard | 4 | 2 | 2 |

After 45 s of ingest, idle windows alternate with unthrottled builds of both indexes at once, until each kind holds 2,000 commits. The narrow table starts with 300 million rows,
or 100 million on MinIO. The wide one starts with 1.5 million, and its commits have 300 rows, since full ones would not fit the disk. MinIO keeps its files in memory, but for the wide table at
the standard rate. *Delay* is 30 ms (p99 150 ms) on each request.
