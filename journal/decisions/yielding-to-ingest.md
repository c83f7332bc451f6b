# How background work yields to ingest

## Problem

Commit p99 may rise by 20% during a build. The baseline's workers ran at low CPU priority and did nothing else. On a folder store at
67 commits a second (100 million rows, 8 shared cores, commit `171b37d`), its write p99 rose by 46%, 55% and 43%, and the median
commit call went from 3-6 ms to 9-12 ms.

Unless said otherwise, the runs below are single ones at the tenfold rate, with both indexes built at once, on 14 cores of a 32-core
machine whose other cores were busy. A p99 of 2,000 commits moves by a fifth between such runs, so only large steps mean anything.
[The final figures](../runs/ingest-0.1.md) have the spread.

## CPU and disk

The probes here and under [Sessions](#sessions) ran on four cores of a 32-core virtual machine whose disk had other users:

```sh
taskset -c 0-3 bench/scripts/probes.py cpu /var/tmp --seconds 4    # twice
taskset -c 0-3 bench/scripts/probes.py disk /var/tmp --seconds 6
```

**CPU priority was the first guess, and seemed wrong.** Work that is passed between two threads, beside a spinning process on each
core, has a median of 0.6 ms with the spinners at nice 10, 0.7 to 0.8 under `SCHED_IDLE` and 0.9 to 1.1 with no spinners.
Nice 10 stayed, since a lower priority would only starve heartbeats.

**The disk was a real cause.** A 300 KB synced write, beside processes that write 32 MiB files:

| Bulk writers | Synced every | MB/s | Small write p50 / p90 / p99, ms |
| --- | --- | --- | --- |
| None | | | 1.4 / 1.6 / 2.0 |
| 8 | 32 MiB | 1,985 | 56 / 112 / 149 |
| 8, capped | 32 MiB | 134 | 1.2 / 1.4 / 21 |
| 8 | 1 MiB | 1,767 | 6.6 / 12 / 17 |
| 1 | 1 MiB | 967 | 1.7 / 4.3 / 6.3 |
| 1 | 256 KiB | 621 | 1.3 / 2.8 / 6.5 |

A rate cap makes long waits rarer, but a p99 still sees them. Steps of 1 MiB shorten them for a tenth of the
throughput, so the folder store syncs in such steps.

## Three designs

| Design | Folder on a disk | MinIO on 4 cores |
| --- | --- | --- |
| Low CPU priority alone (`baseline`) | +43 to +55% | Not run |
| A share of the slots for backfills, cut by slow commit calls (`BuildGovernor`, up to `dcafee3`) | +23%; earlier +28 to +91% | p99 66 to 580 ms, +785%; the builds took 98 s |
| **A pace for every store request of every task, cut by slow writes** | -12%; builds in 15 s against 30 | p99 78 to 92 ms, +18%, in the best of four runs and +113% in the worst; 44 to 74 s |

Not built: a fixed share of the slots slows every build, also where nothing is shared. Pausing while a write is in flight never ends at 67
writes a second. Control on the measured p99 needs minutes of commits, and a build takes seconds. We also rejected a cap on requests in flight,
since it would have to differ a hundredfold between a folder and S3. That was wrong, and [it came later](steering-the-pace.md).

## What listing every commit showed

We had three guesses about the second design's failure, and had argued over p99s without testing any. `--list-commits` gave a time series,
which settled it in three runs.

- **With the store in memory there was no rise at all** (-3%). So CPU alone was not the cause, even with the worker on the server's cores.
- **On MinIO the backfill was the smaller half.** Writes of 300 to 1,000 ms came while settling and compaction ran, and went on after the
  build had ended. Upkeep made up to 4,600 requests a second, in bursts of 96, and nothing governed it. Meanwhile the governor starved the build for
  harm that the build was not doing.
- **One task is too coarse a unit.** A single settling task could saturate that MinIO, and running it a quarter of the time makes stalls rarer but
  no shorter. So workers now space the requests themselves. A unit of pace is a request, a MiB read or a quarter MiB written, each about a
  millisecond of MinIO's CPU.
- **The first 0.3 s after the plan had 18 of the 20 slowest writes** of one folder run, at up to 150 ms, and made its rise +30%. Writers and the server were
  running the code for index entries for the first time. Real writers are 200 processes, each with its own first time. Both now warm that code up
  beforehand, on rows like the benchmark's: text keys. Other key types will gain less.
- **Small merges were bursts too.** Each read 33 objects at once, four times a second. With them at half of upkeep's pace, having both
  indexes doubled the p99 on MinIO (65 to 129 ms) with no build running. They now get just twice the pace that they need.
- **Each write asked the store twice whether the log had grown,** only to learn of new indexes. A stale answer makes a straggler and nothing worse, so
  the sequencer now answers from memory. We suspected that these requests also met the sequencer's put in MinIO's lock on the same key. The
  call's p99 while idle went from 46-49 ms to 32-44.

## Sessions

At the standard rate on four shared cores, the median commit call on a disk was 5.9 ms with the worker idle and 11 ms whenever it was busy, even when it
only read. So CPU priority was not the wrong guess that the first probe had made it: that probe never waits for the disk, and `cluster up` gave each node
a session of its own, which Linux schedules as separate groups. Three synced writes in a row, beside four spinning processes on four cores:

| The spinners are in | Median, ms, in two rounds |
| --- | --- |
| No spinners | 3.2, 3.3 |
| The same session, at nice 10 | 2.8, 2.2 |
| The same session, under `SCHED_IDLE` | 2.5, 2.5 |
| Their own sessions, at nice 10 or under `SCHED_IDLE` | 24.9 in all four |

A local cluster's nodes now share their launcher's session.

## What went wrong in the controller

- **It learned from a cold start.** The writers' JVM took 30 s to catch up, writes of 20 s became "usual", and the pace rose to 180,000. Writes
  that are much faster than the usual ones now make it start over.
- **It blamed the build for the writers' own entries.** In a unit test, a cost that yielding cannot remove held a build at its floor for minutes,
  until 1,024 samples had been replaced. A higher median at the floor now makes it start over too.
- **The quick first growth never ended.** It was to end when cuts outran growth, but stalls in three writes of a hundred balanced growth exactly,
  and the pace swung between 250 and 3,000. It now ends on the sum of the cuts.
- **A p90 from 32 samples was often too low,** and then a fifth of harmless writes were slow. It is taken one standard error up.
- **Paced tasks held every slot.** On 104 cores a settling round crawled in all of them, and a build got none for 45 s. Upkeep now runs only as
  many tasks as its pace can feed.
- **Merges queued behind compaction,** which a pace makes longer, and an index had 150 runs. Short merges now go first.

## What did not help

Uploading in parts of 5 MiB in place of 16 changed nothing (3.8% of writes over 60 ms, against 3.3%). We had blamed large puts. Matching
slow writes against a log of all requests showed the opposite: a quarter of the moments at which settling read many small key sets had a slow write, and 2 to 3% of
those with large reads or compaction's uploads. At this ingest, writers and the upkeep that they cause take about three quarters of what MinIO
can do on 4 cores. No pacing makes room that is not there. Taking a core from the nodes for it
failed too: on 4 cores they could not settle and compact tenfold ingest beside a build, and the tail grew to 174 million keys. Upkeep now gets half
the slots while a tail is overlong.

## Two faults of sharing that the gauges showed

- A build's queue is empty for a moment between sorting and merging. A settling round took all eight slots just then, and the merge
  waited 14 s. Upkeep now gets a fifth of the slots for 5 s after a build last had tasks waiting.
- With 30 ms on each request and a starved worker, two quick tasks at a time fell behind 67 commits a second: 2,800 runs in a minute,
  and rising debt. A worker now runs as many as it has slots. That case has not been measured again.
