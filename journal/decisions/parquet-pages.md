# Our own Parquet pages

All figures are from `ParquetBenchmark` on a 32-core AMD EPYC VM that other work kept fully busy. The versions ran side by
side, twice, and each cell gives both medians for a second of CPU. Differences under about 30% are noise.
The last two versions also copy keys in bulk (8a4db0a).

| | 406e59d: parquet-java's column writers, 8 KB pages | c8ac3ec: own encoder, 8 KB pages | 98eebd5: page size by value length |
| --- | --- | --- | --- |
| Narrow rows written | 728k, 587k | 794k, 786k | 1,260k, 1,028k |
| Wide rows written | 44k, 36k | 59k, 53k | 129k, 132k |
| 3-row files written | 11.8k, 11.8k | 22.6k, 18.8k | 19.6k, 17.1k |
| Bytes allocated: narrow row, wide row, 3-row file | 454, 16,400, 198k | 192, 5,300, 51k | 194, 5,400, 50k |
| UUID keys | 10.7M, 9.2M | 11.2M (one run) | 14.4M, 13.9M |
| Postcode keys | 18.2M, 22.4M | 21.3M (one run) | 22.9M, 22.3M |
| Narrow rows fetched | 3,900, 2,240 | 3,320 (one run) | 1,690, 1,440 |
| Wide rows fetched | 1,100, 1,330 | 1,110 (one run) | 930, 750 |

## The reader

parquet-java's file reader needs Hadoop, makes about 140 bytes of garbage a key, and reads an offset index a byte at a
time. So one lean decoder serves scans, key scans and fetches. It turns every page into slices of one array in PLAIN
layout, and all later code knows only that. parquet-java still decodes the Thrift structures, delta-packed integers and
bit-packed levels. Its delta readers for byte arrays were used at first, but they allocate whatever length a page states.

## The writer

The first writer drove parquet-java's column writers. We guessed that an encoder of our own would double the speed. It
gave 9 to 47% on large files: the profile showed zstd, not encoding, as the largest cost. It stayed because it allocates
a third as much, is no harder to follow than the adapter was, and lets each column choose its page size.

Two changes to how zstd is used gave the rest:

- After a page that does not shrink, the next ones are compressed at a negative level, with every sixteenth at level 1
  again. This helps random bytes only. Base64 shrinks by a quarter, and still pays for level 1.
- Short values get 32 KB pages, as below.

## Page size

Nanoseconds to decompress one value, zstd alone, best of nine, in two runs:

| Page | 8 KB | 16 KB | 32 KB | 64 KB |
| --- | --- | --- | --- | --- |
| UUID text | 82, 69 | 63, 64 | 34, 47 | 32, 45 |
| Postcode | 30, 37 | 32, 30 | 20, 24 | 20, 20 |

Small pages suit fetches and large ones suit builds. Short values are the ones that get indexed and long ones are most of
a wide row, so each gets its own size. The price is real: a narrow fetch takes about twice the CPU, 0.6 ms, which is still
less than one request to MinIO. Postcode keys gained nothing that shows above the noise. Their goal was 35 million a
second; zstd alone takes 20 to 24 of the 29 ns that this allows.

## Joining reads

Median milliseconds for thirty reads of 8 KB, the shape of one wide row:

| Gap between reads | 32 KB | 128 KB | 512 KB | 2 MB |
| --- | --- | --- | --- | --- |
| MinIO, one joined read | 5 | 14 | 38 | 127 |
| MinIO, 32 in parallel | 29 | 28 | 19 | 18 |
| With 30 ms added (p99 150), joined | 36 | 39 | 57 | 149 |
| With 30 ms added, 16 in parallel | 166 | 141 | 153 | 132 |
| With 30 ms added, 32 in parallel | 124 | 131 | 132 | 114 |
| Folder in memory, joined | 5.7 | 3.7 | 5.8 | 23 |
| Folder in memory, one after another | 0.2 | 0.2 | 1.5 | 0.2 |

Thirty parallel reads wait for the slowest, so with a long tail joining wins up to gaps of almost 2 MB. On MinIO it wins up
to about 256 KB, and on a folder never. We chose 256 KB and 32 at a time, which bounds the waste on a fast store.

## Checking pages

Parquet's CRC covers a page's body. A flipped bit in a header can change the encoding or the count, one in the offset
index can give another row, and a valid page of another file passes. We considered:

- A checksum for each chunk. A fetch cannot check it, and a scan learns of damage only after handing out rows.
- A table of page checksums beside the offset index. That is one more request for each key scan.
- A seal in each page header, in the Thrift field that the format keeps for extensions. It is 9 bytes and no request.

We took the seal. It covers the header, the page's offset and its first row, so the offset index needs no checksum of its
own. parquet-java 1.18, Iceberg 1.12, pyarrow 25 and DuckDB 1.5 all read such files. `DamageTest` flips every bit of
a file's indexes, footer and small pages, and accepts only the right answer or an error that names the file.

## What the writer writes

Files have field ids, Iceberg's physical types, version 1 pages, zstd level 1 and an offset index.

| | |
| --- | --- |
| Row group | 64 MB compressed, or 1,048,576 rows; the writer holds one in memory |
| Page | 8 KB if values average over 64 bytes, else 32 KB; at most about 4,096 values |
| Dictionary | if at least a quarter of the chunk's first page is repeats, up to 64 KB |
| Statistics | null counts; least and greatest, except for floats, booleans, UUIDs, decimals over 18 digits and values over 64 bytes |
