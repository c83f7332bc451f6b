# Builds by turns with DuckDB and older versions

The code is `31397b9e`, and [the manual](figures-before-0.5.md#method) has the method. One thing ran at a time, on cores 0 to 7 of an idle machine, in three rounds.
Cells are the seconds of each run, in their order. No checked answer was wrong. Other writers' files had 20 key lookups and one postcode lookup after each build, and ours 200 and 10.

## Other writers' files

| 100 million rows | Program | Key: first | later | Postcode: first | later |
| --- | --- | --- | --- | --- | --- |
| Spark | Today | 2.61, 3.28, 3.11 | 2.14, 2.55, 2.72 | 2.27, 3.13, 2.72 | 1.67, 2.10, 2.12 |
| | `64c9290` | 4.08, 4.95, 3.87 | 4.74, 4.10, 3.51 | 4.38, 2.84, 2.46 | 1.93, 2.15, 1.92 |
| | DuckDB | 13.15, 14.44, 14.29 | | 12.09, 14.18, 11.85 | |
| pyarrow | Today | 2.90, 3.37, 3.19 | 2.31, 2.47, 2.49 | 2.46, 2.65, 2.60 | 1.67, 1.93, 1.75 |
| | DuckDB | 11.42, 16.85, 14.89 | | 9.49, 16.11, 11.90 | |
| DuckDB | Today | 2.83, 3.12, 2.94 | 2.18, 2.43, 2.03 | 2.38, 2.61, 2.27 | 1.70, 1.91, 1.56 |
| | DuckDB | 10.93, 13.45, 10.75 | | 10.30, 12.24, 9.56 | |

The run before these, which is not counted, took 2.51, 2.30, 3.08 and 1.87 s on Spark's files. Round by round, all 18 later builds were over four times as fast as DuckDB, and 14 of the 18 first builds.
The other four reached 3.7 to 3.9: the key on DuckDB's files twice, and both columns on pyarrow's once. DuckDB itself was much quicker than the 16 to 26 s that it took for the key with four runs at once.

| 2.1 million wide rows, with S3's delay | Key: first | later | Postcode: first | later |
| --- | --- | --- | --- | --- |
| Spark | 1.29, 1.12, 1.02 | 1.00, 0.98, 1.20 | 1.05, 1.09, 0.98 | 1.21, 0.85, 0.82 |
| Ours | 1.28, 1.50, 1.17 | 0.83, 1.07, 1.18 | 1.00, 1.17, 1.09 | 0.93, 1.18, 0.88 |

## Our own files, with the store in memory

| Rows | Version | Key: first | later | Postcode: first | later |
| --- | --- | --- | --- | --- | --- |
| 100 million | Today | 2.55, 2.94, 2.60 | 2.08, 2.08, 1.75 | 2.17, 2.41, 2.01 | 1.78, 1.81, 1.66 |
| | `64c9290` | 2.97, 3.07, 2.97 | 2.14, 2.16, 2.10 | 2.32, 2.46, 2.36 | 1.90, 1.82, 1.85 |
| | `c1dabe3` | 4.19, 4.16, 3.86 | 2.01, 2.36, 2.08 | 3.21, 3.71, 3.54 | 2.25, 2.59, 2.34 |
| 10 million | Today | 0.61, 0.64, 0.69 | 0.30, 0.34, 0.30 | 0.51, 0.45, 0.49 | 0.35, 0.37, 0.38 |
| | `64c9290` | 0.78, 0.87, 0.85 | 0.29, 0.37, 0.34 | 0.43, 0.54, 0.43 | 0.36, 0.52, 0.35 |
| | `c1dabe3` | 1.54, 1.70, 1.59 | 0.54, 0.48, 0.51 | 1.28, 1.37, 1.23 | 0.60, 0.55, 0.44 |

For 500,000 rows the cells are milliseconds:

| Version | Key: first | later | Postcode: first | later |
| --- | --- | --- | --- | --- |
| Today | 284, 293, 282, 291, 215, 232 | 110, 89, 87, 126, 77, 88 | **114, 155, 108, 177, 127, 139** | 93, 97, 93, 95, 67, 78 |
| `64c9290` | 376, 448, 292, 346, 291, 365 | 121, 100, 85, 86, 75, 69 | 113, 107, 108, 97, 78, 89 | 99, 89, 75, 91, 81, 77 |
| `c1dabe3` | 924, 682, 691 | 145, 123, 127 | 529, 445, 384 | 137, 95, 140 |

So one case is still slower than in `64c9290`: the first postcode build of 500,000 rows, by 30 ms. The key build just before it is 70 ms quicker. We did not find the cause.
It may be that the nodes are still warming up. On another machine, in five runs by turns, it took 110 to 190 ms as usual, and 90 to 130 when twenty times as many key lookups came before it.

| The skewed `status`, 100 million rows | First | Later |
| --- | --- | --- |
| Today | 1.30, 1.78, 1.51 | 0.82, 1.08, 0.94 |
| `64c9290` | 1.69, 1.88, 1.85 | 0.91, 1.14, 1.04 |
| `c1dabe3` | 2.96, 3.19, 3.55 | 1.39, 1.54, 1.49 |

[Sorting keys](../decisions/sorting-keys.md#two-builds-that-had-got-slower) and [other writers' files](../decisions/other-writers-files.md#snappy-again) say what was changed.

## Release 0.2.0

Up to four rows ran at once, on 8 cores each and one disk, with a Snappy decoder that proved slow. Cells are the median and range of three runs.

| Rows | Files | Store | `shipment_id`: first | later | DuckDB | `recipient_postcode`: first | later | DuckDB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 100 million | 10 by Spark | Disk | 4.8 (4.4-5.0) | 3.5 (3.3-3.7) | 20.5 (16.2-25.0) | 3.0 (2.9-3.1) | 2.2 (2.1-2.4) | 17.5 (17.1-19.1) |
| 100 million | 10 by pyarrow | Disk | 5.2 (5.1-5.3) | 3.6 (3.3-3.7) | 20.9 (15.2-25.0) | 3.2 (2.8-3.2) | 2.4 (2.4-2.5) | 17.6 (17.1-19.1) |
| 100 million | 10 by DuckDB | Disk | 5.1 (5.1-5.2) | 3.1 (3.0-3.4) | 20.2 (15.6-25.3) | 3.0 (2.9-3.2) | 2.4 (2.3-2.6) | 18.7 (17.8-19.0) |
| 100 million | 763 by DuckDB | Disk | 4.9 (4.7-5.1) | 3.4 (3.4-3.6) | 21.2 (16.2-25.7) | 3.2 (3.1-3.4) | 2.4 (2.3-2.4) | 18.3 (15.9-18.9) |
| 100 million | 763 by Tidemark | Memory | 3.7 (2.8-4.1) | 2.4 (2.2-2.7) | | 2.7 (2.4-3.1) | 2.2 (2.1-2.2) | |
| 2.1 million wide | 16 by Spark, 11 GB | Disk, with S3's delay | 1.2 (1.2-1.2) | 1.1 (0.9-1.1) | | 1.0 (0.9-1.0) | 1.0 (1.0-1.0) | |
| 2.1 million wide | 16 by Tidemark, 9 GB | Disk, with S3's delay | 1.3 (1.3-1.3) | 1.1 (1.0-1.2) | | 1.0 (0.9-1.2) | 1.3 (1.0-1.3) | |
