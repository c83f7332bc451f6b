# What drafts of slots cost

On MinIO, [a draft now goes ahead of each slot](../bugs/minio-locks-a-slot-during-a-put.md#a-draft-goes-ahead-of-each-slot). Release 461ac376 and b9b09e41 ran by turns, three times each, on 32 cores of an AMD EPYC that ran nothing else. The command was that of [the run before](what-the-fixes-for-crashes-cost.md), and every checked answer was right.

| | 461ac376 | b9b09e41 |
| --- | --- | --- |
| Import, s | 0.70, 0.60, 0.53 | 0.60, 0.58, 0.56 |
| First build of both indexes, s | 3.91, 3.38, 2.93 | 3.52, 3.34, 4.02 |
| Longest locked step, ms | 19, 35, 18 | 23, 30, 85 |
| A commit's call with no build, p50 in ms | 14, 14, 12 | 23, 20, 27 |
| A whole write with no build, p50 in ms | 38, 37, 32 | 46, 41, 52 |
| The same, p99 of 196 to 253 writes | 58, 51, 44 | 67, 71, 77 |
| A write during the build, p50 in ms | 95, 57, 51 | 82, 70, 97 |
| The same, the slowest of 66 to 88 writes | 183, 145, 99 | 152, 149, 393 |

A commit on MinIO takes about 9 ms longer. The run before showed no cost, so we put that down to the drafts, though they were not timed alone. Other stores have no drafts.
