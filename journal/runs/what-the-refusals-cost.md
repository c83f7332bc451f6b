# What the refusals cost

Commits ef6a044d and 7904d587 ran the main job on the customer's table by turns, three times each and with no warm-up. Between them, default reads came to ask the store, appends came to check their keys, and the dispatch of tasks became fair.

**Every checked answer was right, and three runs of each show no cost in the job's time, in commits or in key lookups.** The job's median went from 13.9 to 13.5 s imported, and from 24.3 to 24.7 s followed. Both changes are smaller than the spread of the runs.

## What these runs cannot show

- **They do not price the loss of the panel.** All nodes were on one machine, where ef6a044d's fresh reads also ask the store. A cluster on several machines was not timed.
- **They do not price the check of an append's keys.** No writer of this benchmark appends through Tidemark's Iceberg catalog. The imported table's writers name files or use the Java client, and the followed table's commits are those of its source.
- A followed run had time for only two cold lookups of each index, and at most one later one.

## The method

The machine was a virtual one with 32 cores of an AMD EPYC and 128 GiB. It ran nothing else, but its host was shared. One server and two workers had 18 cores, and MinIO had six and kept its data in memory, behind the gateway with S3's delay and limits.
The table had 240 files, 130 GB and 31 million rows. Each run had a new seed, and first followed the table and then imported it, under the standard ingest. Each commit ran its own build of the benchmark, whose source is the same in both.

```sh
bin/install-tools minio
export PATH=$PATH:$PWD/.tools/minio/bin AWS_EC2_METADATA_DISABLED=true TIDEMARK_JAVA_OPTS=-Xmx12g
mkdir -p /dev/shm/run
bin/tidemark bench customer --seed "$SEED" --files 240 --workers 2 --cpus 0-17 --minio-cpus 18-23 \
  --server-heap-mib 8000 --worker-heap-mib 12000 --dir /dev/shm/run --load ingest --lookup-seconds 8
```

Cells give each run, in order, and ef6a044d went first in each turn. A commit's time includes making and uploading its rows. Cold lookups are all fresh, and about a fifth of the later ones name an older instant.

| | ef6a044d | 7904d587 |
| --- | --- | --- |
| Seed | 9756, 25476, 24041 | 5989, 18377, 3192 |
| The whole command, s | 196, 178, 169 | 168, 185, 170 |
| The cores' wait for the host, s in all | 17.1, 11.4, 3.1 | 3.5, 37.5, 2.8 |

All six runs exited with 0. In both ways every run verified both indexes as exact, found no fault, had no failed lookup and listed nothing as missed. Every commit passed, and no writer had to call again. Each job read 0.65% of the table.

## Imported

| | ef6a044d | 7904d587 |
| --- | --- | --- |
| Take-in, s | 3.7, 3.4, 3.7 | 3.2, 3.6, 3.3 |
| Both builds, s | 9.9, 10.5, 10.1 | 9.7, 10.5, 10.1 |
| **The job, s** | 13.7, 13.9, 13.9 | 12.9, 14.1, 13.5 |
| Nodes' core-seconds | 65, 71, 63 | 61, 69, 64 |
| Requests for each file | 7.7, 7.7, 7.6 | 7.7, 7.7, 8.2 |
| Longest locked step, ms | 221, 410, 188 | 304, 213, 149 |
| Commits in all | 121, 126, 123 | 120, 125, 123 |
| Commits during the job | 65, 69, 66 | 64, 69, 66 |
| Their p50, ms | 900, 921, 869 | 890, 908, 908 |
| Their p99, ms | 1,276, 1,271, 1,643 | 1,269, 1,334, 1,387 |
| Commit p50 afterwards, ms | 901, 900, 878 | 894, 878, 864 |
| Commit p99 afterwards, ms | 1,197, 1,199, 1,362 | 1,186, 1,260, 1,183 |
| First lookup of a key, ms | 563, 598, 555 | 669, 627, 544 |
| Ten cold key lookups, p50 in ms | 401, 343, 283 | 279, 333, 380 |
| 38 to 48 later key lookups, p50 in ms | 326, 321, 336 | 298, 306, 323 |
| Their p99, ms | 804, 696, 764 | 697, 654, 734 |
| First lookup of a postcode, ms | 707, 748, 898 | 888, 781, 716 |
| Ten cold postcode lookups, p50 in ms | 565, 421, 433 | 695, 607, 468 |
| Two or three later postcode lookups, p50 in ms | 659, 374, 355 | 316, 426, 563 |
| Answers checked | 191, 192, 199 | 194, 197, 192 |

Cold postcode lookups were slower in each turn, with a median of 607 ms against 433. The ranges overlap and the seeds differ, so these runs do not settle whether that is a cost.

## Followed

| | ef6a044d | 7904d587 |
| --- | --- | --- |
| Take-in, s | 7.1, 6.6, 6.5 | 6.6, 7.1, 7.2 |
| Both builds, s | 22.3, 17.0, 17.8 | 17.9, 19.6, 17.1 |
| **The job, s** | 29.5, 23.6, 24.3 | 24.7, 26.8, 24.4 |
| Nodes' core-seconds | 126, 92, 98 | 94, 108, 96 |
| Requests for each file | 7.4, 7.2, 6.8 | 7.5, 6.9, 8.8 |
| Longest locked step, ms | 547, 267, 298 | 475, 375, 419 |
| The source's commits in all | 319, 280, 285 | 286, 301, 285 |
| Its commits during the job | 194, 155, 160 | 162, 176, 160 |
| Their p50, ms | 118, 96, 104 | 97, 112, 106 |
| Their p99, ms | 1,466, 724, 631 | 621, 1,032, 772 |
| Commit p50 afterwards, ms | 224, 129, 115 | 106, 142, 106 |
| Commit p99 afterwards, ms | 388, 568, 787 | 160, 1,172, 404 |
| Lag when the indexes were ready, s | 2.5, 1.9, 2.2 | 2.0, 2.5, 2.1 |
| From the last commit to a fresh answer, s | 2.5, 2.5, 2.5 | 2.7, 3.5, 2.5 |
| The quicker of two cold key lookups (p50), s | 5.3, 3.9, 4.4 | 4.1, 3.9, 5.2 |
| The slower, s | 6.0, 5.8, 5.5 | 6.7, 4.3, 5.9 |
| The quicker of two cold postcode lookups (p50), s | 3.6, 5.6, 3.7 | 4.3, 4.4, 3.6 |
| The slower, s | 5.5, 6.1, 7.3 | 4.3, 6.6, 5.5 |
| Answers checked | 328, 290, 294 | 296, 311, 295 |

The slowest followed job of each commit came in the run in which its cores waited longest for the host. The last run of 7904d587 made more requests for each file than any other, in both ways, and we did not look for the cause.
