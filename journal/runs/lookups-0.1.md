# Lookup performance, release 0.1

These runs are of release 0.1.0 and the commits that led to its update. They describe that code, not today's.

Each section names its experiment in `bench/scripts/lookups.sh`, which holds the full command, and its commit. All ran on AMD EPYC virtual machines with Java 25.

| Experiments | Machine | Nodes |
| --- | --- | --- |
| `billion`, `wide`, `minio` | 32 vCPUs that ran nothing else. Figures are ranges over three runs. | Three servers of 4 vCPUs and a 4 GB heap, and one worker of 6 vCPUs |
| The others | 8 vCPUs on a shared host, whose speed varied between runs by a factor of two to three | As each section says |

Unless MinIO is named, the store is a folder in memory. That is as fast as a store can be, so MinIO is the better guide to S3.

The [standard ingest](../../docs/performance.md#the-benchmarks), compaction and cleanup ran throughout. Lookups are open loop, through the Java
client, timed from when they were due. Each answer was checked against the model, and none was wrong. Times are
milliseconds. Store requests and server CPU are for each lookup, and include those of ingest and upkeep.

## Against the goals

| Goal | Result | |
| --- | --- | --- |
| Narrow row, 5,000 a second, p99 under 10 | 3.4 to 5.6 on a folder; 12 to 36 on MinIO | Met on a folder, missed on MinIO |
| Wide row, 5,000 a second, p99 under 50 | 7.0 to 23 | Met, on 12 million rows in a folder |
| Cold, with 30 ms of store delay, p99 under 500 | 371 to 399 | Met, on 100 million rows |
| A postcode's first row within 100 | at most 84 | Met |
| 10,000 scattered rows within 2,000 | at most 1,368 | Met |
| p99 back within 5 s of losing a server | 4 s if frozen, 2 s if killed | Met |
| Nothing grows over 1.5 times in 140,000 commits | Over five runs, the tail 1.11 to 1.58 times and p99 0.69 to 1.53; the rest at most 1.42 | Narrowly missed in three runs, by one figure each |

## One billion narrow rows

`lookups.sh billion`, at `3017e24`. The record-key index is 6.6 GB, and each server's cache is a tenth of that. Windows of
15 s, with 5,000 lookups a second for the whole row.

| Window | p50 | p99 | Max | Store requests | Server CPU |
| --- | ---: | ---: | ---: | ---: | ---: |
| Recent, hot, uniform and absent keys, three windows a run | 0.9 to 1.1 | 3.4 to 5.6 | 23 | 6.5 | 0.7 to 0.9 |
| Uniform keys only | 1.1 to 1.2 | 4.5 to 4.8 | 21 | 10.0 | 0.8 to 0.9 |
| The first mix, beside 2 postcode lookups a second | 1.0 to 1.1 | 6.6 to 7.8 | 42 | 9.1 to 10.8 | 1.1 to 1.3 |

The benchmark runs on ZGC. A client on G1 adds [its own pauses](../decisions/point-lookups.md#the-stall-every-four-seconds).

Postcodes and sectors, by their own skew, with three columns and a limit of 10,000 rows. Each window has only 31 lookups.

| Window | First row, max | Last row, p50 | Last row, max |
| --- | ---: | ---: | ---: |
| Alone | 58 to 65 | 264 to 639 | 1,048 to 1,275 |
| Beside 5,000 key lookups a second | 54 to 84 | 190 to 833 | 1,304 to 1,368 |

The p99 of each second, the worst of the three runs, when the server that sequences the table fails in the sixth:

| Second | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Frozen | 4 | 4 | 1,569 | 810 | 538 | 17 | 5 | 6 | 5 |
| Killed | 4 | 4 | 326 | 14 | 4 | 6 | 5 | 5 | 6 |

## Wide rows

`lookups.sh wide`, at `b1c0f7a`: 12 million rows of 4 KB, and 5,000 lookups a second. The table takes 48 GB. With its ingest and the heaps,
that is about what 125 GB of memory holds.

| Window | p50 | p99 | Max | Store requests | Server CPU |
| --- | ---: | ---: | ---: | ---: | ---: |
| Before upkeep is due | 1.8 | 7.0 to 7.2 | 31 | 23.5 | 1.3 |
| With the first round of upkeep | 1.9 to 2.0 | 14 to 23 | 85 | 23.8 | 1.4 to 1.6 |

## MinIO

`lookups.sh minio`, at `02a2c38`: 100 million narrow rows, and 5,000 lookups a second. Each server has a disk cache of 12 GiB, which holds the table.
The data and the log each have a MinIO, on 6 vCPUs that they share with the benchmark.

| Window | p50 | p99 | Store requests | Server CPU |
| --- | ---: | ---: | ---: | ---: |
| Mixed keys, between rounds of upkeep, two windows a run | 4.8 to 6.1 | 13 to 18 | 0.4 to 0.5 | 1.1 to 1.3 |
| Uniform keys | 4.9 to 5.2 | 11.7 to 11.9 | 0.4 to 0.5 | 1.1 |
| Mixed keys, when the second round is due | 4.8 to 6.6 | 24 to 36 | 0.5 to 0.6 | 1.2 to 1.3 |

- The limit is the [confirmation of the log's end](../decisions/cold-lookups.md#warm-lookups-on-minio). A lookup waits for three requests on average, each over a millisecond through the AWS SDK.
- A round of upkeep replaces files, runs and vectors, which the servers must then read from a busy store.
- A table that does not fit each server's disk costs a hop to another server for most reads, and about 0.3 ms more CPU.
- The 81 s of warming up are not in the table. At 625 lookups a second, the first 27 s had a p99 of 1.3 s, and once of 15 s: cold servers on a small MinIO
  [queue their misses](../decisions/cold-lookups.md#the-collapse-of-cold-servers). The last 27 s, with the first round of upkeep, had 160 to 530 ms.

## Cold, on a slow store

`lookups.sh delay`, at `b1c0f7a`: 100 million rows, 30 ms (p99 150) added to each request, and 100 lookups a second. Three servers of 2 vCPUs were restarted
with empty caches before each of three windows of 20 s.

| p50 | p99 | Store requests | Server CPU |
| ---: | ---: | ---: | ---: |
| 151 to 161 | 371 to 399 | 6.4 to 7.2 | 35 to 38 |

## A hot key

`lookups.sh hot-key`, at `02a2c38`: one server and one caller, 2,000 lookups in turn, of a key with 100,000 versions in 1,000 commits.

| Its versions are | First | p50 | p99 |
| --- | ---: | ---: | ---: |
| (A key with one version) | 1.2 | 0.5 | 1.7 |
| In the tail | 1.8 | 0.4 | 1.7 |
| Compacted away, but still in the index | 23 | 2.3 | 4.3 |
| In deletion vectors, at an older instant | 8.4 | 2.4 | 4.3 |

## The tail

`lookups.sh tail`, at `02a2c38`. 18 million keys are five minutes of the standard ingest. Keys beyond 32 million spill to disk.

| Keys | | Heap bytes a key | A key that is not there | A key that is, confirmed |
| --- | --- | ---: | ---: | ---: |
| 18 million, in 10 segments | As lookups probe it | 8.5 | 1.3 µs | 20 µs |
| | With the filter that scans and settling add | 10.5 | 0.11 µs | 27 µs |
| 72 million, in 32, most of them spilled | As lookups probe it | 3.6 | 36 µs | 54 µs |
| | With the filter | 5.6 | 0.33 µs | 55 µs |

## After 140,000 commits

`lookups.sh soak --seed 4`, at `b1c0f7a`, is the standard ingest in miniature: 50 million rows, commits of 150 rows, 50 a second around each stage and 300 in between, and a cache of
64 MiB. Two servers and a worker have 2 vCPUs each, and there are 1,000 lookups a second. The last column is of
[four more runs](../decisions/growth-with-commits.md#five-soaks) with other seeds.

| | At 5,022 commits | At 140,022 | Ratio | Other ratios |
| --- | ---: | ---: | ---: | ---: |
| Lookup p99 | 6.8 | 5.5 | 0.81 | 0.69 to **1.53** |
| Index reads a lookup | 2.2 | 2.7 | 1.21 | 1.29 to 1.41 |
| Runs | 29.6 | 35.0 | 1.18 | 0.54 to 1.12 |
| Unsettled keys | 120,000 | 190,000 | **1.58** | 1.11 to **1.52** |
| Live objects of the largest server, MB | 97 | 113 | 1.17 | 1.19 to 1.22 |
| From restarting a server to its first answer, s | 8.3 | 9.4 | 1.13 | 0.98 to 1.42 |

Runs and unsettled keys are means over 24 s. The tail is a sawtooth of about that period, whose height follows the time that the last round of settling took.

## The standing cost

`lookups.sh standing`, at `b1c0f7a`: the standard ingest into 100 million rows with both indexes and no lookups. For
each commit of 9,000 rows, over 1,000 commits, the server and the worker together used:

| Keys settled meanwhile | Store requests | MB read | MB written | CPU ms |
| --- | ---: | ---: | ---: | ---: |
| About 7 million of 9.7 | 16 | 6.6 | 0.94 | 121 |

The writer's own uploads are extra. Settling reads the whole index or key column each round, so bytes and CPU grow with the table.
This run does not warm its server up, and a postcode lookup at its end took 3.0 s.

## Beside Hudi

The same 20 million narrow rows, with no ingest, on 8 vCPUs each of a busy machine (load 30 to 110), in the same ten minutes.
Hudi 1.2.0 ran merge-on-read on Spark 3.5.7 with a 12 GB heap, one lookup at a time and in process. Ours went over HTTP, at `860c543`.
Neither gave a wrong answer.

```sh
bin/tidemark bench lookup --quiet --rows 20000000 --keys-per-second 500 --postcodes-per-second 20 --limit 10 \
  --warm-seconds 24 --lookup-seconds 15 --windows keys,postcodes
```

| | Returns | Lookups | p50 | p99 |
| --- | --- | ---: | ---: | ---: |
| Tidemark, by key | The whole row | 7,501 | 1.9 | 8.7 |
| Hudi's metadata API, by key | A file id | 2,000 | 8.5 | 38 |
| Hudi through Spark SQL, by key | The whole row | 100 | 363 | 475 |
| Tidemark, by postcode, at most 10 rows | 8.6 rows of three columns | 301 | 5.3 | 15 |
| Hudi's metadata API, by postcode | The file ids of 8.9 rows | 400 | 24 | 138 |
