# What `latest_by` costs

The goal was under 15% of a commit's p99 and of a build's time. **It is met only in part: by a whole write's p99, but not by the commit's call with S3's delay, nor during a build on a folder.**

`bin/compare-latest-by` of commit 87ef29d7 runs `bench job` five ways at once on a machine with 32 cores, each with four cores for its nodes, which rotate. The table has 10 million narrow rows, and the ingest is the standard one at twice its rate. A few writers hold commits back for 25 s. Commits are timed for 25 s, and lookups for 4 s. The model found no wrong answer in any run. Each cell has the three runs in order, and the host kept the first waiting for CPU for 40 s in all.

| Store | Table | Write p50, ms | Write p99, ms | Write p99 during the build, ms | Build, s |
| --- | --- | --- | --- | --- | --- |
| S3's delay | Plain | 274, 249, 263 | 482, 460, 499 | 485, 563, 639 | 6.7, 5.3, 5.0 |
| S3's delay | `latest_by` | 271, 262, 261 | 720, 476, 518 | 532, 575, 419 | 5.1, 5.4, 5.8 |
| S3's delay | Deciding in settling | 273, 266, 253 | 486, 551, 524 | 617, 566, 526 | 6.4, 4.9, 5.4 |
| Folder | Plain | 38, 27, 26 | 67, 53, 51 | 69, 49, 44 | 8.7, 3.8, 3.2 |
| Folder | `latest_by` | 38, 33, 31 | 235, 52, 55 | 643, 756, 50 | 8.6, 7.0, 3.6 |

A write includes making and uploading its rows. The commit's call alone had these times.

| Store | Table | p50, ms | p99, ms |
| --- | --- | --- | --- |
| S3's delay | Plain | 189, 171, 176 | 399, 369, 370 |
| S3's delay | `latest_by` | 184, 185, 191 | 614, 420, 464 |
| Folder | Plain | 14, 9, 10 | 42, 43, 36 |
| Folder | `latest_by` | 16, 15, 14 | 216, 38, 34 |

- By the medians, a write's p99 rose by 7% with the delay and 5% on a folder. The call's p99 rose by 26% with the delay, which is a miss.
- A build took 1% longer with the delay. On a folder the three pairs gave -2%, 86% and 12%, and the plain builds differ more than that among themselves.
- On a folder, two of three builds had a commit of over 600 ms, which no plain run had. [Its cause](../bugs/the-search-for-peaks-held-up-commits.md) was found later.
- A p99 rests on about 330 commits, and during a build it is the longest of about 40 to 120. Longer runs are needed.

## The design that lost

| With S3's delay | Key lookup p50, ms | Key lookup p99, ms | Postcode lookup p50, ms |
| --- | --- | --- | --- |
| Plain | 161, 118, 119 | 512, 341, 381 | 504, 595, 269 |
| `latest_by` | 116, 113, 115 | 443, 326, 312 | 866, 471, 1,506 |
| Deciding in settling | 745, 214, 161 | 1,966, 732, 576 | 1,735, 5,316, 1,690 |

Its writes were no faster within this noise, and its lookups were slower in each run. A run has only two or three postcode lookups.

## Before the last change

On four busy cores and a folder, one run each of `bench write --rows 2000000` gave a write's p99 as 54 ms plain and 76 ms with `latest_by`. The profile blamed cache misses in `RecentRanks`. It now skips writes that are newer than all that it holds, and fetches the other slots side by side. That change was not timed by itself.
