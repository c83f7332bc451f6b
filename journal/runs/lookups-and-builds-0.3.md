# Builds and lookups on one machine, for release 0.3.0

## Builds, by turns against `64c9290`

[Later runs](builds-by-turns.md) are by turns with DuckDB too.

`bench build --quiet --seed 91 --cpus 0-7 --repeats 2` on our own files in memory, on an idle machine, three runs each after one that warms up. The candidate is `315c5779`. Cells are the seconds of each run.

| Rows | Build | `64c9290` | 0.3.0 |
| --- | --- | --- | --- |
| 100 million | First key | 2.48, 3.32, 3.12 | 2.61, 3.25, 2.75 |
| | First postcode | 1.84, 2.48, 2.41 | 2.30, 2.45, 2.46 |
| | Later key | 1.91, 2.13, 2.27 | 2.13, 2.23, 1.93 |
| | Later postcode | 1.65, 1.96, 1.80 | 1.91, 1.96, 1.80 |
| 10 million | First key | 0.81, 0.81, 0.98 | 0.61, 0.60, 0.69 |
| | First postcode | 0.40, 0.47, 0.63 | 0.49, 0.48, 0.59 |
| | Later key | 0.38, 0.44, 0.47 | 0.35, 0.31, 0.37 |
| | Later postcode | 0.38, 0.46, 0.36 | 0.35, 0.35, 0.40 |

Only the key builds of 10 million rows lie outside the other's range. The whole command, with the cluster's start and the checks, took 32.2 s against 30.0.

Against `c1dabe3`, timed the same way on another machine with seed 92, every run of 0.3.0 was quicker than every run of the first version. First builds of 100 million rows took 2.51 to 2.66 s against 3.43 to 3.91 for the key,
and 2.23 to 2.33 against 3.12 to 3.42 for the postcode. Those of 10 million took 0.61 to 0.67 against 1.37 to 1.60, and 0.45 to 0.50 against 1.18 to 1.49.

`32429aa6` was timed the same way with four clusters of 8 cores at once, in two to four runs:

| Table | First key | `64c9290` | First postcode | `64c9290` |
| --- | --- | --- | --- | --- |
| 100 million, Spark | 3.65-3.85 | 5.46-5.48 | 2.73-2.82 | 2.64-5.89 |
| 100 million, pyarrow | 3.77-4.29 | 5.43-5.54 | 2.69-2.80 | 2.67-7.07 |
| 100 million, DuckDB | 3.88-4.08 | 4.25-5.64 | 2.69-2.82 | 2.60-7.34 |
| 500,000, our own | 0.26-0.31 | 0.31-0.48 | **0.11-0.14** | 0.09-0.11 |

Two more cases were slower, and we did not find why: later builds of the skewed status column (1.15-1.41 s against 1.04-1.19), and later postcode builds on other writers' files (2.17-2.32 against 1.93-2.26).
DuckDB ran once, on another machine: 21.9 s for the key and 15.8 s for the postcode. That is 5.1 to 5.8 times ours, but not by turns, and its best earlier run gives only 3.5 to 4.0.

Of the changes, only merging hashes inside the cache was timed by itself: 29 ns an entry against 42, with 2,500 inputs. The others are smaller warm-ups, less read-ahead from a folder, and keeping the sorted build's loops compiled.
These gained nothing, and their code was not kept: other Snappy libraries, an unrolled hash, word copies, paired bit packing, gathering ordinals in sorted merges, `AlwaysTenure`, tasks of half the size, and ten slots.

## The lookup experiments

`bench/scripts/lookups.sh` on `b6632813`, one run each on an idle machine. Cells are the p50, p99 and longest, in milliseconds. All 904,168 answers of the first three experiments agreed with the model, and no lookup failed.

| Experiment | Window | Keys | Postcodes, 31 in each window |
| --- | --- | --- | --- |
| `billion` | Keys, three times | 1.1, 5.6, 21; 1.1, 4.2, 12; 1.2, 4.7, 13 | |
| | Uniform | 1.3, 5.0, 16 | |
| | Postcodes | | 329, 659, 659 |
| | Mixed | 1.5, 6.8, 21 | 64, 1,187, 1,187 |
| | Sequencer frozen | 1.4, 795, 1,529 | |
| | Sequencer killed | 1.3, 243, 508 | |
| `wide` | Keys, twice | 2.0, 9.2, 43; 2.0, 9.2, 28 | |
| `delay` | Cold, three times | 160, 365, 478; 156, 355, 446; 163, 370, 452 | |
| `hot-key` | One version | 1.0, 3.7, 10 | |
| | Unsettled | 4.4, 9.4, 17 | |
| | Compacted | 6.0, 9.5, 14 | |
| | Settled, at an old instant | 2.6, 5.1, 11 | |

The hot key is slower than [in release 0.1](lookups-0.1.md#a-hot-key), whose medians were 0.4 to 2.4 ms. That was on another machine, and we did not look for a cause. `minio` was not run.

## Cold key lookups

`bench upkeep --minio` on 300 million rows, on a busy machine, one run each, with 1,501 lookups in each of two windows. Three changes keep a cold server from overloading itself: the disk cache fills only blocks that are missed again and again,
compiling does not make a point lookup count as large, and the server warms up on a large new index.

| Left out | First window: p50, p99 ms | Second window | Store bytes a lookup, second window |
| --- | --- | --- | ---: |
| Nothing | 16, 90 | 7, 18 | 0.7 MB |
| The fills and the share | 26, 137 | 13, 50 | 2.5 MB |
| The share and the warm-up | 31, 1,068 | 18, 65 | 0.8 MB |
| The fills and the warm-up | 1,108, 2,032 | 40, 266 | 2.7 MB |
| All three | 211, 959 | 120, 530 | 2.1 MB |

The bytes include the server's other work. None of this was measured at 30 billion rows.

## Covered lookups

[The manual](figures-before-0.5.md#covering-indexes) has the figures of `0c1b8b65` on cores of its own. Four earlier runs for each table, on a busy machine, gave:

| Lookup | p50, ms | p99, ms | Windows over the goal |
| --- | ---: | ---: | --- |
| Own table, 10,500 rows | 26 to 70 | 37 to 250 | 2 of 12 |
| Own table, a key | 1.5 to 3.9 | 2.9 to 13.5 | 5 of 12 |
| Followed, 10,400 rows | 33 to 62 | 102 to 360 | All |
| Followed, a key | 19 to 36 | 81 to 368 | All |
| Followed with `max_lag_ms`, 10,400 rows | 22 to 49 | 30 to 74 | None |
| Followed with `max_lag_ms`, a key | 1.1 to 5.4 | 2.7 to 22 | 2 of 12 |

The later runs had two stalls that we did not explain: 1.2 s among an own table's large lookups, and 0.2 s among a followed table's keys. Neither was profiled.

Filters of the delete log and a cache of files in debt cut the median of a large lookup by about 22% together, and it still costs 20 to 70 ms of a server's CPU.
An uncovered lookup of one wide row first reads 23 MB from Spark's or pyarrow's files and 321 MB from DuckDB's, and under 2 MB when repeated.

`bench analyst` first showed a rise of the writes' p99 by 36% for covered lookups on a folder and 21% on one MinIO, and sixfold for uncovered ones on that MinIO. At `b6632813`, where workers' reads have a limit and a cache,
32 cycles gave 10% for the first and 73% for the last. Those runs were not by turns with the earlier code, and we know of no change that explains the first. A change that holds a stream of long answers to the share of large requests was never measured, and was left out.

## SQL

Part of `interop/bench sql --cores 6` on `04e089fa`, on a busy machine. Cells are the median seconds of three runs, and all answers agreed. The scans of days, which were slower on our own table, have [their own page](../decisions/scans-of-days.md).

| Query | Plain | Own | Followed |
| --- | ---: | ---: | ---: |
| A prefix, by status | 90.8 | 1.7 | 1.6 |
| A common postcode's rows in one week | 27.6 | 1.1 | 1.2 |
| One of the commonest postcodes, by status | 83.7 | 79.7 | 90.3 |
| A postcode joined with one day | 76.9 | 2.0 | 2.0 |
| A postcode with updated rows, by status | 83.3 | 0.3 | 0.6 |
