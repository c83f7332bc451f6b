# Stored maps of other writers' pages

A first wide row cost 24 MB of Spark's files, 222 MB of DuckDB's and 747 requests of pyarrow's. What a server learnt from it stayed in its memory, and even then a row took 23 blocks of 64 KB, so 1,000 keys read 2 GB.
All figures here are of the wide table's file of 131,072 rows and 730 MB, on three cores of a busy Intel Xeon virtual machine.

## What a map holds

Storing the [blocks that a server learns](other-writers-files.md) would have cured the first row and left the 2 GB. So a map has *pieces*: rows whose values one read gives, with a checksum of that read.

- Values that do not compress lie inside Snappy's long literals, and are read as they are.
- Other values are decompressed from the last place that nothing later refers behind, and only as far as the piece. The mapper finds those places from the tags, and assumes no size of block.
- zstd has no such place, so a piece is its page up to the row. The mapper learns where by watching how much the decompressor asks for.
- pyarrow puts the first 5,000 values of each column into a dictionary of 1.2 MB, which would make 4% of the rows cost 28 MB. Their ids only count up, so those rows are mapped straight into the dictionary.

I expected one literal for each 64 KB. Snappy in fact matches a value's length every few KB, and the first map had 410,000 pieces. Spark's file, in one process:

| Shortest literal read as it is | Stored, KB | Heap, MB | To load, ms | A row, µs |
| --- | ---: | ---: | ---: | ---: |
| 1 KB | 1,490 | 6.4 | 9.3 | 350 |
| **4 KB** | 468 | 1.8 | 2.3 | 396 |
| 16 KB | 448 | 1.8 | 2.4 | 449 |
| None | 258 | 0.8 | 1.4 | 761 |

A map in parts would be smaller to read, but finding the part takes a round of its own. The whole map comes beside the footer. Learnt blocks remain, for files with no map yet and for reads other than lookups'.

A folder store opened and examined the file for each piece. One opening for all of them took 1,000 keys from 370 to 410 ms down to 110 to 125. I measured that by accident, when a new wrapper failed to pass the call on. Wrappers now do so unasked.

## Against Lance

Lance 12.0 inside the client, and Tidemark over HTTP with the reply parsed as Arrow. Milliseconds, of three runs by turns, with Lance's median over ours in brackets. Answers were checked against a scan. The median postcode has 657 rows.

| | A key | 1,000 keys | A postcode |
| --- | --- | --- | --- |
| Lance | 3.01, 2.77, 2.86 | 273, 316, 325 | 180, 212, 244 |
| Spark's | 2.02, 1.79, 1.64 (1.6) | 142, 145, 111 (2.2) | 96, 75, 84 (2.5) |
| pyarrow's | 1.51, 1.54, 1.36 (1.9) | 102, 120, 114 (2.8) | 67, 76, 65 (3.2) |
| DuckDB's | 1.46, 1.46, 1.42 (1.96) | 126, 117, 71 (2.7) | 59, 72, 51 (3.6) |
| The three with no maps, in one earlier run | 2.69; 2.34; 3.01 | 405; 507; 662 | 344; 597; 678 |

One key misses twice Lance's speed, and the format does not rule that out. Its fetch is 0.4 ms. Snappy is a fifth of the server's samples, mostly for the id and the time, and no other method of ours has over 3%.

After [the work on the hot path](lookups-under-ingest.md), one run on Spark's file with four cores and 30 s of warming gave 1.40, 106 and 68 ms, against Lance's 3.30, 273 and 210. That is 2.4, 2.6 and 3.1 times. The extra core and the warming may account for much of it.

Three runs by turns on all three files followed, on four cores, with each file first in one run and 15 s of warming for each.

| | A key | 1,000 keys | A postcode |
| --- | --- | --- | --- |
| Lance | 2.26, 2.44, 2.29 | 211, 200, 212 | 141, 141, 144 |
| Spark's | 0.98, 0.83, 0.95 (2.4) | 68, 54, 57 (3.7) | 46, 36, 40 (3.5) |
| pyarrow's | 1.12, 0.87, 1.09 (2.1) | 55, 63, 58 (3.6) | 35, 46, 41 (3.5) |
| DuckDB's | 1.23, 1.00, 1.19 (**1.9**) | 67, 57, 78 (3.2) | 38, 39, 54 (3.6) |

A key in DuckDB's file still misses. Its pieces take 40% of the server's samples, and asking the folder for the log's end 19%, which Lance on a fixed version never does.

## A cold lookup

It is three rounds in turn: the index's block, the footer and the map, and some 28 pieces. The last waits for its slowest read. With delays of 30 ms at the median and 150 at p99, and no CPU, a model of that gives:

| Copies of a small read | p50 | p99 | Requests |
| --- | ---: | ---: | ---: |
| None | 208 | 447 | 33 |
| **A second for the slowest tenth** | 185 | 302 | 36 |
| Up to three, every 36 ms | 161 | 255 | 46 |
| Always two | 131 | 234 | 63 |

With `--store-delay`, 60 first lookups in each writer's files had a p50 of 202 to 216 ms and a p99 of 315 to 352. They took 31 to 34 requests and 1.7 to 2.8 MB at the median, and at most 4.2 MB with hedges and background reads.
A file in zstd took 14 MB at the median, and 23 at most.

So a p99 of 250 ms takes half as many requests again. I built the third line. On an idle server it took p50 from 194 to 177 and p90 from 285 to 225. But S3 limits requests, and in `bench customer` on 36 files, with that limit scaled to the run, the p50 of keys rose from 362 ms to 965.
That is one run each. It was dropped, and has no commit.

## What first uses cost

Mapping takes 0.4 to 1.3 s for such a file, and reads all of it. On 240,000 files nearly every lookup is a first use, so without a bound a server would read at a worker's speed for days.
My first bound allowed 8 GiB at once. Beside that, keys in the same benchmark had that p50 of 362 ms, against 232 on an earlier build with no maps.
So only a table of up to 8 GiB is mapped at once. Each server reads 8 MiB a second of a larger one: 1,450 files or 0.6% of that table a day, and 3.5% of its ingest. Steady lookups therefore map only the busy files, and `tidemark map` is for the rest.

## Names and cleanup

A map's name is a hash of its file's identity and the file's id, so the state holds nothing. Release 0.4.0 lists no such folder, and none is written below level 4. Cleanup deletes by name as files expire, and lists the folder only with the other leftovers.
The identity first included the digest, so that a map would be held to it. Every new import then lost its maps ten seconds later. Now a piece that fails its checksum is read again without the map if the file has sums, and otherwise the read fails.

## Heavy debt

A server could sort a rewritten file's keys once for all its lookups, but each server would, in memory that grows with the rewrite. The workers do the same work anyway, so lookups wait for them.
Whether an earlier snapshot is within a lag is judged by when the server last caught up with it. The source's times are its writers', and prove nothing.
