# Figures from before 0.6.0

The manual had these figures until it was cut to those of 0.6.0. All were measured on 0.5.0 or shortly before it, and "this release" in them is 0.5.0.
The log, the follower and the build have been redesigned since. Some of the runs had [changes for speed that no release has](../decisions/the-work-that-ci-refused.md). [Still older figures](figures-before-0.5.md) have their own file.

## Narrow rows

This job imports 200 million rows on MinIO and builds both indexes under ingest. The versions ran by turns on an idle AMD EPYC virtual machine, and every checked answer was right.

| Version | Three runs, s | Write p50 in the builds, ms | The slowest of those 70 to 90 writes, ms |
| --- | --- | --- | --- |
| 0.5.0 | **12.5, 12.5, 12.7** | 42 to 44 | 75 to 100 |
| `461ac376` | 15.7, 12.6, 12.4 | 34 to 38 | 90 to 138 |

## Builds with no ingest

On 40 million rows in a folder and three busy cores, `bench/scripts/terms.py` builds an index on a column, a field, two functions or a list in 2.2 to 3.2 s.
In `bench build --quiet` on four Xeon cores, a row takes about 150 ns of CPU for a plain index. On a busy EPYC a covering one on the key takes about 460 ns in a folder and 590 at a distant store, which **misses the goal of 350**.

| Bytes a row | Plain | Covering, with the status, time and the other column |
| --- | --- | --- |
| The key's index | 6.5 | 21.5 |
| The postcode's index | 2.8 | 19.8 |

On eight busy cores, importing 100 million rows and building both indexes was 2.5 to 3.3 times as fast as DuckDB's two sorts, which **misses the goal of 4**.

## Covered lookups

`bench/scripts/lookups.sh fresh` makes covered lookups in 10 million rows, with S3's delay and under the [standard ingest](../../docs/performance.md#the-benchmarks).
Three servers had 4 vCPUs each, and a worker 6, of an idle AMD EPYC virtual machine. The ranges are over three runs, in which no answer was wrong.

| Lookups a second | p50, ms | p99, ms |
| --- | ---: | ---: |
| 10,000 hot keys | 1.8 to 1.9 | 7.1 to 8.7 |
| 60 batches of 1,000 keys | 25 to 28 | 75 to 79 |

The servers gave at most 19,000 to 22,000 answers a second. That is 2,400 to 2,800 for each core-second, against a goal of 5,000.
Killing the sequencer held the slowest lookup for 1.0 to 1.4 s, which misses the goal of 0.5 s.
These figures need `--trust-clocks` and [a panel](../../docs/architecture.md#fresh-reads) on several machines. Otherwise a fresh read adds a round trip to the store.

Two servers of one busy EPYC core each got 1,200 keys a second of a million rows, with a tenth of the ingest's rows. In three runs, p99 fell from about 30 ms for hot keys after a minute to between 8.5 and 12 ms for uniform keys half a minute later, against a goal of 10.

## Lookups in other writers' files

These are milliseconds on one [mapped](../../docs/lookups.md#maps-of-pages) wide file of 131,072 rows in a folder, as `bench/scripts/rewrite.py` writes it. They are medians of three runs, with one client that asked for Arrow, on four busy Xeon cores.

| Writer | A key | 1,000 keys | A postcode of 657 rows |
| --- | ---: | ---: | ---: |
| Spark | 1.0 | 57 | 40 |
| pyarrow | 1.1 | 58 | 41 |
| DuckDB | 1.2 | 67 | 39 |
| Lance 12.0 on its own copy, inside the client | 2.3 | 211 | 141 |

With S3's delay, 60 first lookups in each writer's files had a p50 of 202 to 216 ms and a p99 of 315 to 352 ms, against a goal of 250. The median one took 31 to 34 requests and 1.7 to 2.8 MB.

## Query engines

Each query ran by turns on the stock engine and with its [connector](../../docs/engines.md), on a followed table. The engine and Tidemark shared the cores of a busy virtual machine.

| Query | Rows and cores | Stock, s | With the connector, s |
| --- | --- | --- | --- |
| Spark, a postcode | 302 million, 32 | 9.8 to 14.0 | 0.47 to 0.66 |
| Spark, a join with 1,000 ids | 302 million, 10 | 25 to 57 | 0.60 to 0.67 |
| Spark, a filter that no index helps | 302 million, 10 | 0.9 to 1.7 | 1.1 to 2.2 |
| Spark, `MERGE` of 1,000 keys into Iceberg | 34 million, 5 | 16 to 24 | 1.3 to 1.4 |
| The same into Delta | 34 million, 5 | 27 to 31 | 3.2 to 3.8 |
| Trino, a postcode | 300 million, 10 | 4.7 to 7.1 | 0.14 to 1.6 |
| Trino, a join with 1,000 ids | 300 million, 10 | 6.8 to 7.2 | 0.81 to 1.0 |
| Trino, a filter that no index helps | 300 million, 10 | 1.9 to 2.1 | 1.8 to 2.3 |
| Trino, half of all postcodes | 300 million, 10 | 3.7 to 4.9 | 4.1 to 4.9 |

Spark's times are from `interop/bench spark-extension`. Trino's are three rounds of `interop/bench trino`, with every answer checked. By the medians its postcode is 21 times as fast, and its join 7 times, which **misses the goal of 20**.

Tidemark's nodes read 9% to 10% of the table's bytes for a join, and 1.5% for a postcode, which **misses the goal of 1%**. A row costs a whole page of each column, so only a covering index meets it.
Spark's filter that no index helps was 18% slower by the medians of nine rounds, which **misses the goal of 5%**. `MERGE` has not been timed on the large table.

In `interop/bench flink`, a lookup join with 300 million rows in a folder handled 7,400 to 7,800 rows a second in three turns on ten cores, with Flink's defaults.

## Many followed tables

`tidemark bench tables --servers 2` follows 5,000 tables, and then spreads 50 commits a second over them by a Zipf skew. The 164 *busy* tables average a commit at least every 30 s.
This is one run on a folder and 4 cores of a busy machine. No read was stale or wrong.

| | Idle | First two minutes of commits | Third minute | After a server's kill |
| --- | ---: | ---: | ---: | ---: |
| Cores | 0.18 | 1.9 | 1.9 | 1.7 |
| Catalog requests a second | 167 | 561 | 718 | 739 |
| A busy table is indexed, p99 s | | **25** | 1.9 | 1.5 |
| Any table is indexed, longest s | | 30.5 | 35.2 | 30.1 |

A table that has just turned busy lags because a resting one is looked at only every 30 s. In earlier runs, a server had up to 594 threads after the other's kill.

## Many files

`tidemark bench files --files N --servers 2 --server-heap-mib 8192` follows a table with one index, or imports it with `--own`. Each column is one run on a folder and 4 cores of a busy machine, and every checked answer was right. The largest left out the verification and the repair. The files are hard links, which pack better than real ones.

| Files | Followed, 100,000 | Followed, 10 million | Own, 100,000 |
| --- | ---: | ---: | ---: |
| Heap of a server for the table, MB | 33 | 567 | 53 |
| Take-in, s | 5.9 | 239 | 13 |
| Iceberg plan for one row, median (first) ms | No current figure | No current figure | 16 (150) |
| Cleanup and checkpoint, median (first) ms | 30 (221) | 52 (2,214) | 36 (308) |
| Takeover, s | 1.4 | 1.4 | 1.5 |
| Restart of all servers, s | 4.9 | 7.9 | 4.6 |

The take-ins followed links once for each folder. This release follows them for each file, which is slower.
Beside that import, a writer's longest commit took 158 ms, against 14 ms alone. In one run shortly before this release, an own table of 10 million files had a plan in 9 ms, a takeover in 1.5 s and a restart in 5.7 s.
With `--crash`, all servers are killed at 90% of the take-in. A followed million files kept 92% of their pages.

## Narrow rows on many machines

These figures are of release 0.5.0. The job imports 30 billion narrow rows and builds both indexes under the standard ingest. It took **171 s** in one run, of which 32 s were the import. Both indexes were verified, and every checked answer was right.
A run in which the sequencer was killed and ten workers frozen at 90% took 220 s. Only 9 s of the difference came after the crash, but a commit waited 5.3 s, and only the postcode's index was seen to be exact.

**A thousand workers are slower than a hundred.** On the same 224 cores, both builds of a billion rows took 38 to 46 s against 16 to 18 s, with up to 28% more store requests.
