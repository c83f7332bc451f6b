# Other writers' files

Our figures came from our own files: 131,072 rows each, in zstd pages of 32 KB. Customers have files of 512 MB in Snappy pages of 1 to 30 MB.
On DuckDB's files a key build had been measured at only 2.0 to 2.5 times the speed of DuckDB's sort, and one wide row cost 21 MB from pyarrow's and 513 MB from DuckDB's.
`bench/scripts/rewrite.py` now writes the benchmark's own rows again with each writer's defaults, so every answer can still be checked.

## Where a build's time went

100 million narrow rows, on a 32-core AMD EPYC VM. The four kinds of file ran at once, on 8 cores each, with one disk for all their stores. Each cell is seconds for the first
build of a fresh cluster and then for a second, with core-seconds in brackets. *Before* is `4203b449`, and *after* adds the sharing of large files and reused buffers.

| Key build | Store on the disk: before | after | Store in memory: before | after |
| --- | --- | --- | --- | --- |
| Ours, 763 files | 4.02 (25), 2.43 (17) | 4.15 (25), 2.76 (17) | 3.47 (26), 2.84 (18) | 3.59 (26), 2.47 (18) |
| DuckDB's, 763 files | 4.80 (30), 4.09 (24) | 4.26 (27), 3.69 (21) | 4.27 (30), 4.93 (27) | 3.99 (29), 2.95 (21) |
| DuckDB's, 10 files | 5.31 (27), 4.40 (21) | 4.72 (29), 3.62 (20) | 4.80 (27), 3.95 (20) | 4.13 (29), 2.94 (21) |
| pyarrow's, 10 files | 5.97 (28), 4.14 (20) | 4.71 (29), 3.69 (21) | 4.60 (27), 3.65 (19) | 4.18 (30), 3.09 (22) |

DuckDB took 21 s for the key and 17 to 18 s for the postcode. The very first round on that machine, of *before*, took 6.7 to 7.3 s for these files and 40 to 46 core-seconds, and up to 9.4 s for the postcode.
That is close to the figure that I set out to explain. I take the cause to be a virtual machine's first touch of its memory, but did not isolate it.

The roofline is the CPU: 21 core-seconds on 8 cores are 2.6 s, where the disk needs 1.4 s for the 1.3 GB that a key build writes with a sync for each MB. A first build of 5.3 to 6.0 s had these causes above it:

| Cause | Cost | What was done |
| --- | --- | --- |
| A task was at least a file, so ten files on eight slots took two rounds | 0.5 to 1.3 s | A file of over twice a piece's size is sorted in steps, side by side |
| Each file got new page buffers, 5 MB for DuckDB's, and each large chunk a new window of 32 MB | 3 to 6 core-seconds on small files | They are reused. On a folder the window is 6 MB, which I did not time alone. |
| Snappy | 8 of the 21 core-seconds | Nothing: our own loop lost, below |
| A cold worker | 8 core-seconds, on our own files too | The warm-up now includes a dictionary, whose code was compiled anew in each first postcode build. Not timed alone. The rest remains. |
| The disk's syncs, four clusters at once | 0.3 to 0.7 s | Nothing: they keep commits quick |

I had expected decoding to be the cause, since large pages do not fit the processor's cache. It is under a fifth of a key scan.

Steps already existed, for throttled builds. A step passes over the pages before its first row by their headers, but still reads their bytes. Jumping by the offset index would save
about 45 MB of a Spark chunk for each step, which is 10 ms from a folder, and only tables of under about 100 large files have steps on every file. Cutting at row groups was simpler still, but a step's bounds are recorded, and
the sequencer does not know the groups. A stepped piece has no one keeper, so other workers read it from the store.

## Snappy

Hexadecimal UUIDs compress by a tenth, into eight tags a row, and literals and copies follow each other in no order. Nanoseconds of CPU for a row of a DuckDB page, by turns in one process on a busy machine:

| Decoder | UUID | Postcode |
| --- | --- | --- |
| snappy-java 1.1.10, native | 68 to 81 | 24 to 25 |
| aircompressor 2.0 | 84 to 87, beside 80 | |
| One move of 16 bytes for either kind of tag, and a branch for longer ones | 58 | 17 |
| One move of 32 bytes | 48 to 50 | 14 to 15 |

A whole scan of 10 million keys went from 944 to 672 ms on Spark's file, from 986 to 689 on pyarrow's and from 809 to 706 on DuckDB's. So I put it in (`035db778`), and that was a mistake.
In a worker, with all 32 cores busy, it lost. Core-seconds for 100 million keys in DuckDB's and pyarrow's files, four clusters at once, in the one round in which the host was equally busy for both:

| Decoder | First build | Later build | Seconds, first |
| --- | --- | --- | --- |
| **The library** | 32 | 22 | 5.8 to 5.9 |
| Ours, even with a warm-up of its own | 36 to 37 | 26 | 6.1 to 6.6 |

Two earlier machines agree: 29 core-seconds for a first build with the library on one, and 31 to 34 with ours on the other. My guess is that a core's second thread fills the gaps that mispredictions leave,
so that instructions count and ours has more. The library came back.

## Snappy again

The library still took 36% of a key build's samples on Spark's files. If instructions count, the remedy is fewer of them, and not fewer branches. A literal is always followed by a copy, so `SnappyDecoder` takes the two in one turn.
Then neither needs to choose its source, input and output need not share an array, and 16 bytes are enough for most moves. Nanoseconds a row, by turns in one process, as the best of 15 and, in brackets, in the process that a busy machine slowed most:

| Decoder | UUID | Postcode |
| --- | --- | --- |
| The library | 61 (93) | 22 (32) |
| One move of 32 bytes for either kind of tag, as before | 62 (92) | 20 (28) |
| The same through `System.arraycopy` | 77 (104) | 29 (37) |
| The same with no bounds checks, which we would not ship | 48 (61) | 14 (19) |
| A literal and a copy in each turn | 40 (62) | 16 (24) |
| **The same, with moves of 16 bytes and no shared array**, in a second run | 34, beside the library's 50 | 14, beside 19 |

Alone, in a loop of sorting tasks on Spark's files, it took a key from 155 to 113 ns by the medians and from 109 to 100 by the best runs, and a postcode from 112 to 97 and from 87 to 80. That machine was busy.
With the changes to sorting too, later key builds of 100 million rows took 15 to 17 core-seconds against 20 to 24, in three runs by turns.

Code of our own must be compiled. With no warm-up, a first key build of 10 million rows took 1.27 to 1.39 s against the library's 0.86 to 1.25. With half a megabyte of text in each round of the warm-up it took 0.66 to 0.97 against 0.79 to 1.20.
The library stays, to compress that text and as the tests' oracle. A fetch no longer walks a block's tags before it decodes them, which was not timed.

## One row of a large page

| Option | Wide row: Spark, pyarrow, DuckDB | Verdict |
| --- | --- | --- |
| As it was | First 23, 787 and 1,266 MB; again 23, 24 and 696 | A chunk with no offset index was decoded whole to make one |
| Walk the page headers, and stop a page after the row | 23, 23 and 321 MB | Kept. It is all that a first fetch can do, since a value's place depends on every length before it. |
| Remember the blocks of a page that was read | Again 1.8, 1.6 and 1.9 MB | Kept. It takes about 100 bytes for 64 KB, and is the only gain for Spark, whose checksums cover whole pages. |
| Keep decoded pages | Again none | Not built: one DuckDB row would take 700 MB of cache |
| Skip Snappy's long literals unread | | Not possible, for the lengths are inside them |

Stopping early must not lose a check, and I first thought that only checksums were at stake. Three more things are checked by a page's or a chunk's end:

- A damaged count in an earlier page's header shifts all later rows, and only the chunk's total shows it. So the walk goes to the end, which on S3 is a second or two of requests in turn for pyarrow's files.
- Damage that shifts text makes nonsense of the next length, so four more lengths are read. Values of one width have no such sign, and their pages are read whole.
- A null that became a value shows only when the values run out. So a page with nulls is read whole, the first time.

zstd gets only the early stop, since its blocks depend on those before them. At full size nearly every fetch is a first one, so covering indexes matter more than any of this.

## Spark's timestamps at import

An import reads every INT96 column, [since nothing else vouches for it](../bugs/values-that-a-footer-hides.md). In Spark 4.1's files that is 53 MB in 105 requests for 10 million narrow rows, and 1.05 MB in 8 for a wide file of 731 MB.
For 30 billion wide rows it comes to 240 GB. Making an `Instant` of each value took 35 ns a row; a test of its two numbers takes 20 to 25, decompression included.

Workers already shared the files of a large commit, but `import` into a new table and commits with values in their paths went another way, wholly on the server. All three now share from 256 files on.
The server still works from the other end, so that an import never waits for workers, and with 200 slots its part should be about 2%. That is arithmetic. A folder's import still reads each footer on the server first, to find the columns.

## Against older versions

Our own files, with the store in memory, 8 cores, and the three sizes at once. The versions ran by turns on a host that was busy with other work. Every run is listed, in seconds, and no checked answer was wrong.
*Candidate* is `8bbef411` with the warm-up for our Snappy loop, which was then dropped.

| Rows | Version | Key: first | later | Postcode: first | later |
| --- | --- | --- | --- | --- | --- |
| 100 million | `c1dabe3` | 5.10, 5.05, 5.47 | 2.94, 2.50, 3.25 | 3.85, 4.14, 4.54 | 3.00, 2.90, 3.06 |
| | `64c9290` | 3.54, 3.41, 3.75 | 2.20, 2.36, 2.51 | 2.36, 2.57, 2.79 | 2.10, 2.12, 2.11 |
| | Candidate | 3.74, 2.76, 4.11 | 2.38, 2.23, 2.74 | 2.67, 2.44, 3.12 | 2.15, 2.07, 2.15 |
| 10 million | `c1dabe3` | 1.97, 2.07, 2.42 | 0.68, 0.69, 0.77 | 1.65, 1.55, 1.77 | 0.64, 0.63, 0.66 |
| | `64c9290` | 1.05, 0.99, 1.16 | 0.43, 0.40, 0.53 | 0.56, 0.51, 0.45 | 0.43, 0.42, 0.50 |
| | Candidate | 1.29, 1.22, 1.27 | 0.38, 0.35, 0.49 | 0.62, 0.52, 0.76 | 0.46, 0.40, 0.49 |
| 500,000 | `c1dabe3` | 0.93, 0.81, 0.95 | 0.15, 0.15, 0.18 | 0.51, 0.50, 0.54 | 0.26, 0.20, 0.20 |
| | `64c9290` | 0.39, 0.41, 0.38 | 0.11, 0.08, 0.12 | 0.14, 0.12, 0.13 | 0.12, 0.13, 0.12 |
| | Candidate | 0.58, 0.42, 0.57 | 0.12, 0.08, 0.17 | 0.14, 0.17, 0.16 | 0.11, 0.09, 0.12 |

So the candidate's very first build of a small table was 0.2 s slower than that of `64c9290`.
Without that warm-up, on a quiet host and again by turns, the gap was gone. The first postcode build of 10 million rows stayed a little slower in all three runs.

| Rows | Version | Key: first | later | Postcode: first | later |
| --- | --- | --- | --- | --- | --- |
| 10 million | `64c9290` | 1.33, 1.13, 0.99 | 0.33, 0.41, 0.37 | 0.44, 0.44, 0.44 | 0.41, 0.40, 0.38 |
| | With the library's Snappy | 1.06, 1.14, 0.87 | 0.35, 0.32, 0.32 | 0.48, 0.48, 0.53 | 0.36, 0.43, 0.40 |
| 500,000 | `64c9290` | 0.39, 0.49, 0.39 | 0.10, 0.10, 0.10 | 0.14, 0.11, 0.08 | 0.11, 0.11, 0.10 |
| | With the library's Snappy | 0.45, 0.28, 0.40 | 0.09, 0.11, 0.09 | 0.12, 0.15, 0.12 | 0.08, 0.08, 0.10 |

## Large pages, as built

Spark and pyarrow write pages of 1 MB, and DuckDB one page for a whole chunk. A fetch reads only a part of a page of over 128 KB, and
holds at most 4 MB of it at a time, if the page has plain values of version 1 and is uncompressed or in Snappy or zstd.

| Case | What a fetch reads |
| --- | --- |
| The file has no offset index | First every page header of the chunk, one after the other, since only the sum of their rows vouches for each. For a list or a map it reads the whole chunk. |
| Text or binary, with no checksum and no nulls | The page up to the row, and the lengths of the next four values |
| A page with a checksum, with nulls or with values of one width | The whole page, since its end can show damage before the row. Spark writes checksums. |
| A part of a page that this node has read before, unless it is in zstd | The row's block of 64 KB, checked against a checksum from the first reading |

Lists, maps, optional fields of optional structs, and other encodings and codecs are read a page at a time.

On S3 a first fetch from pyarrow's files waits for 30 to 55 page headers in turn. An import reads only footers, except for
[columns that statistics cannot vouch for](../../docs/types.md). Spark's default timestamps are such a column: it costs 5 to 8 bytes and 25 ns a row, which is 0.15% of a wide file and
a tenth of a narrow one. From 256 files on, the workers share that reading with the server.
