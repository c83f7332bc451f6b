# Following, release 0.2

`interop/bench follow --dir EMPTY` makes a partitioned Iceberg table of 240,000 files of 100 rows in a REST catalog, follows it, and builds
both indexes. One stock Java writer then commits a file 7 times a second. Every run ended by verifying an index, or with `--start-only` by counting the rows.

The cluster had one server and two workers of two slots, and the store and the source were folders. All shared a 32-core AMD EPYC virtual machine with
other work, at a load of 20 to 65, so counts say more than times. `--store-delay` adds S3's latency to the nodes' requests. Nothing here ran on S3.

## Starting

Following began in 8 to 14 s, and in 32 s with `--start-only --store-delay`. The goal is a minute. It takes two requests for each file, so
where S3 holds all of them in one prefix, its 5,500 reads a second would make that 87 s.

## Keeping up

Each row is one run of a minute, with no reads. A file is covered when both indexes have its entries, counted from the commit's acknowledgement. The goal is 5 s at p99.
The last three columns are for each snapshot, over all nodes, and include the indexing and merging.

| `--files` | Option | Covered, p50 | p99 | Store requests | Bytes | CPU |
| --- | --- | --- | --- | --- | --- | --- |
| 2,400 | | 0.4 s | 0.8 s | 17 | 48 KB | 39 ms |
| 240,000 | | 0.3 s | 0.6 s | 17 | 148 KB | 36 ms |
| 2,400 | `--deletes` | 0.5 s | 1.1 s | 29 | 415 KB | 47 ms |
| 240,000 | `--deletes` | 0.5 s | 1.0 s | 34 | 287 KB | 51 ms |
| 2,400 | `--store-delay` | 1.5 s | 2.1 s | 13 | 41 KB | 33 ms |

With `--deletes`, each commit also has equality deletes for ten old rows. A manifest that the writer has merged is downloaded whole, so the bytes can grow up to its size limit.

## Builds

With `--builds 5`, both indexes were built on an import of the table and on the followed table in turn, with no commits. The goal is to be within 20%.

| | Median | Range |
| --- | --- | --- |
| Imported | 6.8 s | 5.6 to 9.8 s |
| Followed | 7.9 s | 5.5 to 11.8 s |

## What the source notices

With no reads, the catalog gets two requests a second. With reads it gets at most 50: two readers with no pause (`--files 2400 --readers 2`) reached
that, and their lookups took 41 ms at the median and 70 ms at p99, most of it waiting for the next look.

**The goal that the source's commit p99 rises by under 5% has not been shown.** With `--cycles 80 --merge-count 400`, the cluster is frozen for 4 s and follows for 4 s in turn.
It shares the writer's cores and disk, and what piles up in a frozen window is followed in the next, so this overstates the rise.

| Commits alone, and followed | p50 | p90 | p99 | Rise of p99, with its 95% interval |
| --- | --- | --- | --- | --- |
| 2,310 and 2,263 | 59.9 and 59.8 ms | 67.3 and 67.4 ms | 79 and 89 ms | 12% (0 to 22%) |

A second run with `--builds 5 --cycles 80 --merge-count 400`, after debt stopped waiting for a put, began in 15.5 s. Builds took a median of 14.4 s (9.9 to 18.2) on the import and 12.8 s (12.3 to 23.2) followed.
Over 2,254 commits alone and 2,295 followed, p50 was 67.2 and 67.5 ms, p90 86.8 and 86.6 ms, and p99 120 and 114 ms: a rise of -4% (-16 to 4%). The two runs disagree, so the goal is not settled.
