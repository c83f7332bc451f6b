# Build speed, release 0.1

These runs are of release 0.1.0 and the commits that led to its update. They describe that code, not today's.

A build is timed from the request until the index is ready, with all merging done. Rates divide the rows by that time and by all the
cores of the server and the worker. No ingest runs here. A build yields to ingest, so [under load](ingest-0.1.md) it is slower.

One server and one worker share 8 cores of an AMD EPYC virtual machine with JDK 25. Machines of that kind differ by up to twofold, so compare
figures only within a table. The table is the [narrow one](../../docs/performance.md#the-benchmarks), and its files are in the page cache.
*First* is a fresh cluster's first build of that index, and *later* is any further one. Lookups after each build were checked against the model.

## 300 million rows

```sh
bin/tidemark bench build --quiet --rows 300000000 --data /dev/shm/data --dir /dev/shm --cpus 0-7 --repeats 2
```

With the folder store in memory and the machine otherwise idle, three fresh clusters at `7304051` ran by turns with three at `c1dabe3` (called `baseline` below). Seconds are the median and range.

| Index | Version | First, s | Later, s | Million rows a second per core: first, later |
| --- | --- | --- | --- | --- |
| `shipment_id` | This one | 6.24 (6.10-7.00) | 5.36 (4.98-5.77) | 6.0, **7.0** |
| | `baseline` | 7.90 (7.73-8.11) | 5.78 (5.51-6.03) | 4.7, 6.5 |
| `recipient_postcode` | This one | 5.18 (4.78-5.22) | 4.16 (4.14-4.35) | 7.2, **9.0** |
| | `baseline` | 7.14 (6.89-7.18) | 5.93 (5.66-6.25) | 5.3, 6.3 |

The longest locked step took 3.4 ms.

Other set-ups, at `249fc8f`, with `--data /var/tmp/data --repeats 3` and every build listed. They ran on 8-core machines with 32 GB, whose hosts had other work.

| Set-up | Index | First, s | Later, s | Million rows a second per core: first, later |
| --- | --- | --- | --- | --- |
| Folder on a disk, synced (`--dir /var/tmp`) | `shipment_id` | 11.1 | 9.06, 8.88 | 3.4, 4.2 |
| | `recipient_postcode` | 6.91 | 6.16, 6.12 | 5.4, 6.1 |
| Four cores, and MinIO on the disk and on the other four (`--minio --cpus 0-3 --minio-cpus 4-7`) | `shipment_id` | 26.5, 28.7 | 19.7, 16.7 † | 2.7, 4.1 |
| | `recipient_postcode` | 17.9, 16.2 | 13.8, 12.6, 14.1 | 4.4, 5.4 |
| Four workers (`--workers 4`) | `shipment_id` | 15.5 | 8.89, 8.22 | 2.4, 4.4 |
| | `recipient_postcode` | 8.92 | 5.99, 5.86 | 4.2, 6.3 |
| Folder with 30 ms (p99 150 ms) added (`--store-delay`) | `shipment_id` | 12.1 | 8.98, 9.71 | 3.1, 4.0 |
| | `recipient_postcode` | 11.3 | 7.95, 7.67 | 3.3, 4.8 |
| The same with two slots a core, as on S3 (`--slots 16 --worker-heap-mib 14400`) | `shipment_id` | 11.6 | 7.71, 8.85 | 3.2, 4.5 |
| | `recipient_postcode` | 12.2 | 6.81, 6.68 | 3.1, 5.6 |

† The third build of the key took 97 s in one run. In the other it stalled too, with the disk of 24 GB full, and that run was ended. MinIO keeps deleted objects for five minutes.

MinIO's cores are not counted. A slower store sets the limit, since a build moves these bytes:

| Bytes a row | Read from the table | Pieces written | Pieces read back from the store | The index |
| --- | --- | --- | --- | --- |
| `shipment_id`, hash | 19.7 | 6.5 | 3.1 | **6.58** |
| `recipient_postcode`, sorted | 4.9 | 3.3 | 0 | **2.66** |

The one worker merged the rest of the pieces from its memory. A build made 4,600 to 5,100 requests to MinIO, and the first one more for the files' footers.

## Beside DuckDB and Hudi

DuckDB only sorts the column, with file and row numbers, into a zstd Parquet file. Hudi 1.2.0 builds its record index and its secondary index. This times
both, with Java 17 for Spark:

```sh
pip install duckdb 'pyspark==3.5.*'
mvn dependency:copy -Dartifact=org.apache.hudi:hudi-spark3.5-bundle_2.12:1.2.0 -DoutputDirectory=/var/tmp -N
bin/tidemark bench generate --rows 20000000 --data /dev/shm/data
TMPDIR=/dev/shm taskset -c 0-7 bench/scripts/peers.py /dev/shm/data/narrow-*-20000000x* --hudi-jar /var/tmp/hudi-spark3.5-bundle_2.12-1.2.0.jar
```

For each size, all ran one after the other on the same files and cores. Seconds are the median and range of at least three runs.

| Rows | | `shipment_id`, s | `recipient_postcode`, s | Times as long as our first build; as a later one |
| --- | --- | --- | --- | --- |
| 20 million | Tidemark at `94d4e59`, first | 1.22 (1.21-2.50) | 1.06 (0.70-1.11) | |
| | Tidemark, later | 0.66 (0.45-0.97) | 0.66 (0.54-0.85) | |
| | DuckDB 1.5.1 | 3.4 (3.3-3.8) | 3.0 (2.6-3.2) | 2.8 and 2.8; 5.2 and 4.6 |
| | Hudi on Spark 3.5.5 | 100 (68-101) | 77 (71-82) | 82 and 73; **153 and 117** |
| 300 million | Tidemark at `f919224`, first (two runs) | 5.91, 6.98 | 6.95, 7.20 | |
| | Tidemark, later | 4.58 (4.27-4.64) | 4.57 (4.44-4.66) | |
| | DuckDB 1.5.6 | 55.8 (54.1-56.4) | 31.1 (28.4-34.9) | 8.7 and 4.4; **12 and 6.8** |

The 20 million rows ran while the machine's other cores were busy. On a faster one, with a 24 GB heap in place of 16 and through scripts that are not part of this project,
Hudi took 43 and 39 s: 62 and 54 times as long as our first builds there, at `4230179`. The 300 million rows wrote to a disk, and DuckDB had 24 GB.

DuckDB keeps the ids themselves, in 23 bytes a row. The like for that is the sorted index on them, below, at over three times DuckDB's rate.

## Other shapes

100 million rows, at `249fc8f` on one of the 8-core machines. Add the flags to the first command above.

| Keys | Flags | First, s | Later, s | Million rows a second per core, later | Bytes a row |
| --- | --- | --- | --- | --- | --- |
| `shipment_id`, for comparison | | 4.21 | 2.88, 1.87 | 5.3 | 6.5 |
| Long shared prefix, hash | `--ids prefixed` | 3.46 | 1.82, 1.47 | 7.6 | 6.5 |
| Long shared prefix, sorted | `--ids prefixed --index sorted_key` | 8.06 | 6.67, 6.08 | 2.0 | 6.6 |
| Integers, hash | `--ids integer` | 3.80 | 1.77, 1.38 | 7.9 | 6.5 |
| Integers, sorted | `--ids integer --index sorted_key` | 5.06 | 3.67, 3.23 | 3.6 | 6.2 |
| UUID text, sorted | `--index sorted_key` | 9.11 | 5.68, 6.28 | 2.1 | 19.9 |
| Five values | `--index status` | 2.28 | 0.99, 0.92 | 13.1 | 0.7 |
| `shipment_id`, files of 9,000 rows | `--rows-per-file 9000` | 4.34 | 2.61, 2.56 | 4.8 | 6.5 |
| Postcodes, the same | | 3.30 | 2.33, 2.02 | 5.7 | 2.7 |
| `shipment_id`, 20 million rows in files of 1,000 | `--rows-per-file 1000` | 2.98 | 1.42, 0.96 | 2.1 | 6.6 |
| Postcodes, the same | | 1.50 | 1.28, 0.90 | 2.3 | 2.9 |

A sorted index on unique keys is the slow case, since no two rows share the work for a key.

## The wide table

From the table a build reads only the indexed column's chunks and the footers. A merge then reads the pieces from the memory of the workers that made them, and
a table of up to a million rows needs no merge. These are all the bytes that the nodes read at `f919224`, with `--table wide --repeats 1` and `--workers 1` or `4`:

| Rows | Index | The column; footers, MB | Workers | From the store, MB | Over the column | From other workers, MB | Both, over the column |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 786,432, in 3.4 GB | `shipment_id` | 15.5; 0.2 | 1, 4 | 15.7, 16.7 | 1.01, 1.08 | 0 | 1.01, 1.08 |
| | `recipient_postcode` | 3.9 | 1, 4 | 3.9 | 1.00 | 0 | 1.00 |
| 4,194,304, in 18 GB | `shipment_id` | 82.7; 0.9 | 1 | 83.7 | 1.01 | 0 | 1.01 |
| | | | 4 | 83.6 | **1.01** | 21.7 | 1.27 |
| | `recipient_postcode` | 20.6 | 1 | 20.6 | 1.00 | 0 | 1.00 |
| | | | 4 | 21.2 | **1.03** | 14.1 | **1.72** |

Postcodes are built second, and mostly find footers in the cache.

The narrow table has the same postcodes, and shows larger sizes, at `94d4e59` and `7304051`:

| Rows | Workers | From the store, over the column | With the bytes from other workers |
| --- | --- | --- | --- |
| 300 million | One of 8 slots | 1.00 | 1.00 |
| | Four of 2 slots | 1.00 | **1.52** |
| 1 billion | One of 8 slots | **1.50** | 1.50 |
| | One with a heap of 2 GB | **1.67** | 1.67 |

So the goal of 1.5 holds for the table's files at any size, and for the store while at least a third of the pieces fit the workers' memory: a billion postcodes for each GiB.
Beyond that, or with the bytes between workers, postcodes miss it. [Denser pieces cost time, and cannot meet it in general](../decisions/shape-of-the-backfill.md#reading-the-pieces-back).
The key stays under 1.35.

## Size of the table

The table and the folder store are in memory, on 32-core machines. Memory is the worker's peak resident size.

On 8 cores, `7304051` ran three times by turns with `baseline`, with the first command above. Figures are medians.
Each of this version's times lies within 10% of its median.

| Version | Rows | `shipment_id`: first; later, s | `recipient_postcode`: first; later, s | GiB after the first build; after all four |
| --- | --- | --- | --- | --- |
| This one | 100 million | 2.83; 1.92 | 2.09; 1.72 | 2.2; 4.78 (4.72-4.78) |
| | 1 billion | 19.5; 17.2 | 13.7; 13.6 | 2.7; 4.87 (4.79-4.97) |
| `baseline` | 100 million | 3.74; 2.23 | 3.23; 2.34 | 3.0; 4.38 (4.35-4.77) |
| | 1 billion | 23.1; 19.9 | 21.9; 20.6 | 4.7; 7.48 (7.07-7.74) |

Ten times the rows took 6.9 and 6.5 times as long in first builds, and **9.0 and 7.9** in later ones. The peak is **2% higher** at a billion rows. After the key alone it is
0.5 GiB higher, mostly since the smaller table's pieces take only 0.6 of the 1 GiB that a worker [keeps](../../docs/run-format.md).

On one core, shared with the server, and a heap of 2 GB (`--cpus 2 --worker-heap-mib 2048 --index key`, or `postcode`), the four cases ran side by side, three times, at `94d4e59`.
A run has 17 later builds of the smaller table, whose median counts, and one of the larger.

| Index | Rows | First, s | Later, s | Times as long: first; later | GiB after the first build; the second |
| --- | --- | --- | --- | --- | --- |
| `shipment_id` | 100 million | 18.7, 19.8, 20.9 | 11.7, 11.7, 12.2 | | 0.56; 0.88 |
| | 1 billion | 133, 144, 150 | 126, 118, 128 | 7.1 to 7.3; **10.1 to 10.8** | 0.61; 0.87 |
| `recipient_postcode` | 100 million | 16.9, 18.3, 17.7 | 9.9, 10.3, 10.2 | | 0.66; 0.68 |
| | 1 billion | 117, 128, 123 | 102, 99, 104 | 6.9 to 7.0; **9.6 to 10.3** | 0.72; 0.73 |

The goal is 11, and the margin is [within the difference between machines](../decisions/shape-of-the-backfill.md#merging-many-pieces).
Repeated builds of the key fill the heap: the worker had 2.2 GiB after 18. With two slots, such a worker also built 100 million sorted UUIDs, which take the most memory.

## A commit's runs

`SmallRunBenchmark` times the sorting of one commit's index entries, which [their readers do](../../docs/run-format.md), and a merge of eight such runs. [Its figures](../decisions/sorting-keys.md#small-runs) are
under a millisecond a commit for both indexes. Run it [as `ParquetBenchmark` is run](../../docs/performance/build.md#builds-with-no-ingest), with the class `io.tidemark.format.run.SmallRunBenchmark`.
