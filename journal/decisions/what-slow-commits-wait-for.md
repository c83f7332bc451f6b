# What slow commits wait for

## The problem

The promise on p99 was shown in one set-up of six, and [a second look](steering-by-the-queue.md#a-second-look-at-the-rise) had ended with suspects and no cause.
So I traced each write's phases, each request to the store, each task and each collection, on one clock. The trace was a throw-away one.
Unless said otherwise, writers and nodes shared three cores of a busy machine, and MinIO had two.

## Commits that name a file

They are 5% of the writes, take nearly twice as long as the others, and so were 12 of the 25 slowest in builds.

**They waited for the worker's collector.** Such a commit reads the table afresh twice. A lone server [seats a worker on its panel](fresh-reads-with-no-store.md), so each read asked that worker.
Its collections stopped it for up to 205 ms in the first build. The three slowest of 974 writes had all spent 80 to 94 ms there, where 12 were usual. Two were in idle windows, while the worker settled.

| Option | Verdict |
| --- | --- |
| The sequencer goes by the state that it knows | Not built. A deposed one would judge a file by columns that are out of date. |
| No worker on the panel | Not built. A lone server would ask the store for each lookup. |
| A collector with no pauses | Not built. It would slow every build. |
| **Ask the store too after 3 ms, and take the first answer** | Taken. Either answer was right before. Lookups do not do it, since under load their roll calls are often that slow. |

**Tasks stood still for only the last third.** The checks of a file had moved ahead of the commit, and the stop still began with the commit. It now begins with the checks.

A host drifts by as much as these effects, so one run switched both changes, and the next section's, on and off every 1.37 s. A fifth of its writers named files.

| Writes that name a file: p50, p90 and p99, ms | Idle | In builds |
| --- | --- | --- |
| Off | 29.9, 39.4, 43.8 | 33.8, 46.6, 82.2 |
| On | 29.5, 41.0, 51.2 | 31.0, 45.8, 49.9 |

Each cell has 72 to 79 writes, so its p99 is about the slowest one. I did not time the changes apart.

## Pausing an upload did not help

Most of the slowest writes of parts overlapped an upload of 10 to 44 MB, which no stop can recall. I let its body pause between two reads.
Such writes took 23.0 ms at the median and 33.1 at p90 without that, and 22.3 and 31.3 with it, in about 90 writes each. Writes beside no upload differed by as much. The sockets probably hold too much of a part. It was not kept.

What is left for writes of parts is about 3 ms of 18, and over 2 of them are in the writer's own encoding and upload, on cores that it shared with the worker. A stop took 1.5 ms to arrive at the median and 6 at p90, and none arrives during a collection.
`ingest.sh` now gives writers two cores of their own on MinIO, as it always did on a folder. That makes the test easier than it was, and more like a real cluster.

## At a distant store, builds stood still for nothing

I had put the imported customer's slow backfill down to the limit on requests. The trace showed its worker standing still for 4.9 s of 12.8.
Tasks are not to stop where writes fill over half the time, and these overlap. But a write is forgotten after 100 ms, and when it ended later, it ended the next write's stop in its place. So the server saw gaps that were not there.
An overdue write now ends nothing. On 40 files and two cores, in one run each:

| | Both builds, s | Standing still, s | Writes' p50 and p90, ms |
| --- | --- | --- | --- |
| Before | 12.8 | 4.9 | 337, 625 |
| After | 8.0 | 0.9 | 362, 630 |

## A followed table's writers waited for each other

The source's commits had taken up to 4.5 s in `bench customer`, and we had blamed the builds. With a head start of 25 s, their calls took up to 976 ms at the median of three seconds **before the table was followed**.
Iceberg's library sleeps 10 ms whenever it waits for its pool, which fits the 105 ms that a commit took, with a build or without. The benchmark's writers take turns, one every 150 ms, so each merge of manifests, expiry or compaction left a queue for seconds.
That benchmark's commits now use no pool. `bench rise --follow` keeps the library's defaults.

A later trace found [bursts at a small store](bursts-at-a-small-store.md), which are why `EndpointLimit` has a ceiling there.
