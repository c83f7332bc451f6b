# How a build yields to ingest

## Problem

Commit p99 may rise by 20% during a build. The baseline's workers ran at low CPU priority and did nothing else. On a folder store at
67 commits a second (100 million rows, 8 shared cores, commit `171b37d`), its write p99 rose by 46%, 55% and 43%, and the median
commit call went from 3-6 ms to 9-12 ms.

## Where the time went

**CPU priority was the first guess, and wrong.** A probe that passes work between two threads, beside five spinning processes on
four cores, had a median of 2.3 ms with the spinners at nice 10, 2.3 at nice 19, 2.4 under `SCHED_IDLE` and 2.5 with no spinners.
Nice 10 stayed, since a lower priority would only starve heartbeats.

**The disk was a real cause.** A 300 KB synced write, beside threads that write 32 MiB files:

| Bulk writers | Synced every | MB/s | Small write p50 / p90 / p99, ms |
| --- | --- | --- | --- |
| None | | | 2.6 / 3.4 / 4.6, and 7.2 in a second run |
| 8 | 32 MiB | 1,205 | 2.6 / 93 / 118 |
| 8, capped | 32 MiB | 102 | 2.7 / 3.3 / 13.8 |
| 8 | 1 MiB | 1,196 | 5.1 / 8.0 / 10.4 |
| 1 | 1 MiB | 707 | 2.4 / 3.2 / 4.4 |
| 1 | 256 KiB | 253 | 3.0 / 4.2 / 5.4 |

A rate cap makes long waits rarer but no shorter, and a p99 sees them all the same. Steps of 1 MiB shorten them at no cost in
throughput, so the folder store syncs in such steps.

## Options for the rest

| Option | Numbers | Verdict |
| --- | --- | --- |
| A fixed share of the slots | Not measured. It slows every build, also where nothing is shared. | Not built |
| Pause while a write is in flight | At 67 writes a second of 25 ms each, one always is. | Not built |
| Control on the measured p99 | A p99 needs minutes of commits, and a build takes seconds. | Not built |
| **Judge each commit against the idle p90 and p99** | With the sync steps, in the same runs as above: +6% in one run, with builds of 5 to 25 s against 3 to 14 s. The other two runs passed their 200 s limit. | Chosen |

## What we got wrong

That one run was not typical. With both indexes built at once on a cold cluster, the rise at the tenfold rate is 13% to 91% on the
folder store, and far more on a small MinIO ([the figures](../docs/performance/ingest.md)). Three causes are likely, and none has
been isolated:

- The governor sees the commit call, but most of a write is encoding and uploading. Writers could send their whole time with the
  commit.
- It governs only the backfill. Writers' entries, their merging, debt and settling go on at full pace.
- It starts at full share and acts only when a task ends, so the first second or two of a short build are ungoverned, and that is
  more than 1% of its commits. A slow start would fix that and lengthen every short build.

## Two faults of sharing that the gauges showed

- A build's queue is empty for a moment between sorting and merging. A settling round took all eight slots just then, and the merge
  waited 14 s. Upkeep now gets a fifth of the slots for 5 s after a build last had tasks waiting.
- With 30 ms on each request and a starved worker, two quick tasks at a time fell behind 67 commits a second: 2,800 runs in a minute,
  and rising debt. A worker now runs as many as it has slots. That case has not been measured again.
