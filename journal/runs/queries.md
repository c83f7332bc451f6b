# Timings of queries and the new terms

**Set-up.** Two servers and a worker with heaps of 2 GiB, and the client, shared three cores of a busy machine. The store was a folder. DuckDB wrote 6 million events in 24 files of zstd, with its large pages and no maps. They were imported with a key.
A million of them were also followed as an Iceberg table and as a Delta table. Every answer was compared with DuckDB's, on all three, and all were equal. Times are milliseconds through HTTP: the first run, and the better of two more. Runs of one build differed by up to 1.8 times.

| Query | Rows | 42dcaf82 | With `FileTest` and whole rows in sorts | DuckDB's scan for one column |
| --- | ---: | ---: | ---: | ---: |
| Postcode since a day, covered | 376 | 37, 13 | 34, 14 | 175 |
| The same, whole rows | 376 | 1,589, 854 | 1,420, 1,034 | 175 |
| Count of a depot `AND` a district | 183 | 26, 12 | 18, 15 | 24 |
| Count of a depot `OR` a district | 62,958 | 39, 30 | 89, 42 | 26 |
| Latest event of 1,000 shipments, whole rows | 954 | 1,376, 985 | 1,745, 1,785 | 263 |
| Top 10 by time | 10 | 19, 10 | 82, 15 | 31 |
| Top 10 of a depot | 10 | 21, 22 | 42, 27 | 38 |
| A depot by name, three columns | 29,769 | 739, 514 | 491, 298 | 78 |
| 20 depots by weight, two columns | 598,835 | 4,367, 3,893 | 6,741, 4,648 | 210 |
| Scan for rare rows, whole rows | 147 | 1,676, 1,477 | 1,157, 889 | 59 |
| Count by a scan | 4,800,797 | 1,510, 970 | 329, 423 | 18 |
| A map's value | 3 | | 26, 10 | 544 |
| A word | 28 | | 43, 19 | 120 |
| `contains` of seven characters | 28 | | 71, 47 | 438 |
| `contains` of four | 408 | | 134, 115 | 390 |
| Count of a common `contains` | 75,019 | | 712, 605 | 409 |

Holding whole rows did nothing for the largest sort, which then took four passes. With its values packed as bytes and a window of 128 MiB it takes two, and 2,564 to 3,240 ms. Those two changes were not timed apart.
A sorted answer of 479,029 rows came whole and equal when its server was killed after two batches, for each of the two servers.

Whole rows cost about 30 ms for each file that they touch, as in a lookup, since each of its columns' large pages is decoded.

## By interface, on 42dcaf82

| | A covered value or range, 27 to 376 rows | 598,835 rows of two columns |
| --- | ---: | ---: |
| HTTP | 13, from Python's `requests` on a cold server | 738 to 786, against 767 to 824 for the lookup |
| Java, median | 0.94 and 2.02, against 0.79 and 1.67 for the lookup | 744 |
| Python | 13 | Within the noise of HTTP's, on each query above |
| The command | 616 to 654, against 573 to 617 for `lookup` | 1,360 to 1,526 as CSV, and 2,273 to 2,686 as a table |

The command's time is its JVM's start. The worst gaps were in the engine: scans, and large sorts.

## Builds

The manual has [the figures](../../docs/index-terms.md#what-the-terms-cost). The slowest of each three was the first on a new worker.
