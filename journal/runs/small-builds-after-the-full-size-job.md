# Small builds after the work on the full-size job

**Small builds got slower, and none of their goals is met.** No checked answer was wrong. Each commit ran its own benchmark.

## The customer's table with 720 files

These ran by turns on a quiet machine, with [the manual's command](../../docs/performance/build.md#the-customers-table), new seeds, one second of lookups and no verification. Our filter of the output lost the times of f44134f3's first run.

| | b697e1d9 | f44134f3 | Goal |
| --- | --- | --- | --- |
| Followed, s | 16.8, 12.1, 13.3 | 13.4, 13.7 | 9 |
| Its core-seconds | 157, 127, 137 | 140, 124 | |
| Imported, s | 11.7, 11.0, 11.0 | 12.6, 12.7 | 9 |
| Its core-seconds | 109, 101, 101 | 105, 112 | |

The likely cause is 8bb6fe81, which ends a merged shard after a 512th of its run so that a purge rewrites little. An index of this table then has about 360 shards, and each costs a put and the server's look at it.
We imported 250 such files with no ingest, on four cores of a busy machine, three times in each cluster:

| Code | From the last sort to ready, s |
| --- | --- |
| b697e1d9 | 2.1, 1.4, 1.4 |
| With the changes for the full size, before 8bb6fe81 | 1.6, 1.5, 1.5 |
| Main, two clusters | 2.5, 1.9, 2.2 and 2.5, 1.8, 1.9 |

A merge took about 0.6 s there, against 0.35. Main has other changes too, so this does not prove the cause. The commit 6d637063 is main with large shards, for a trial by turns that was not made.
The shards stay small, since the budget for erasure is met with 4.9% of its 5%. At full size they do not change.

## Narrow rows

`bench build --minio --together --rows 100000000 --workers 1` ran by turns under ingest, with the seed 6021, four cores for the nodes and two for MinIO. The machine was busy, and its disk was full for a moment.
That is half the table of the goal on a quarter of its cores.

| | c1dabe3 | b697e1d9 | f740b6e2 |
| --- | --- | --- | --- |
| Import, s | 1.7, 1.7, 1.6 | 1.6, 2.0, 1.5 | 1.7, 1.8, 2.1 |
| Both builds, s | 19.9, 17.8, 19.2 | 18.7, 21.5, 30.8 | 23.4, 25.7, 24.4 |
| Their core-seconds | 70, 61, 66 | 59, 67, 80 | 70, 75, 73 |

The goal is half of c1dabe3's time, and today's code took 1.3 times as long. It stands still for writes, where c1dabe3 let their p99 [rise fourfold](main-job-0.5.md#narrow-rows). Its cores were three quarters busy, so half the time would need a third less CPU even with no pause.

## Not measured

A covering index, 4 cores against 20, and DuckDB's sorts were not timed again. Nothing was changed that would bring them to their goals: [a covering entry needs another form](../decisions/covering-entries-in-bulk.md), and a plain row's loops are as they were.
