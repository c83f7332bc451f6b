# What the round of fixes cost

Release 461ac376 and the candidate for 0.5.0 ran the two main jobs by turns, three times each, on 32 cores of an AMD EPYC that ran nothing else. [The manual](../../docs/performance/build.md) has the commands. Cells give each run, in order, and every checked answer was right.

**On a near store the job is as fast as before, and a write takes about 10 ms longer. On a MinIO with S3's delay the job takes a third to a half longer, and a commit almost three times as long.**

## 200 million narrow rows

The seed was 9411. The first run of 461ac376 also made the files.

| | 461ac376 | d66e3e07 |
| --- | --- | --- |
| Import, s | 2.00, 1.66, 1.64 | 1.71, 1.71, 1.94 |
| Both builds, s | 13.67, 10.90, 10.71 | 10.77, 10.76, 10.79 |
| Longest locked step, ms | 9, 12, 7 | 18, 16, 17 |
| A write with no build, p50 in ms | 31, 37, 32 | 47, 44, 48 |
| A write during the builds, p50 in ms | 35, 34, 38 | 42, 44, 43 |
| The same, the slowest of 69 to 89 | 138, 90, 105 | 75, 100, 83 |

## The customer's table, with 240 files

The seed was 7402 for the outer columns. The middle one is from an earlier series with the seed 7401, in which 461ac376 took 9.8 to 10.3 s imported and 17.2 to 20.9 s followed.

| | 461ac376 | bd6330c8 | d3bd61dc |
| --- | --- | --- | --- |
| Imported: take-in, s | 2.2, 2.0, 2.5 | 3.3, 3.3, 3.2 | 3.7, 3.6, 3.5 |
| The job, s | 10.1, 8.9, 10.2 | 12.4, 12.3, 11.7 | 15.0, 13.6, 13.5 |
| Commit p50 in the job, ms | 309, 323, 321 | 719, 786, 735 | 886, 913, 898 |
| The slowest of 45 to 74 commits | 984, 859, 962 | 1,362, 1,200, 1,225 | 1,529, 1,230, 1,570 |
| Cold key lookups, p50 in ms | 306, 286, 253 | 266, 332, 302 | 289, 254, 352 |
| Followed: take-in, s | 4.8, 4.9, 4.6 | 6.4, 6.3, 6.0 | 6.0, 6.0, 5.9 |
| The job, s | 22.1, 18.4, 17.7 | 22.5, 21.4, 22.1 | 23.6, 23.9, 23.5 |
| The source's commit p50 in the job, ms | 517, 258, 225 | 91, 96, 101 | 100, 101, 96 |
| Cold key lookups, p50 in ms | 3,130, 2,770, 1,996 | 5,268, 2,867, 3,790 | 2,722, 4,067, 5,618 |

One followed run of bd6330c8 reported that the table was 15 s of work behind its source.

We put the slower commits down to two fixes, which were not timed alone. [Drafts of slots](what-drafts-of-slots-cost.md) came before bd6330c8, and [the proof of the right bucket](../bugs/commits-land-in-a-blank-store.md#a-swap-between-two-requests) after it. Each adds requests in turn, and so misses the budget of two round trips for a commit. Neither applies on AWS or on a folder, and nothing has run on AWS.

The README no longer gives the figures for 648 GB, 30 billion rows, hot keys and Spark, since they were not measured again.
