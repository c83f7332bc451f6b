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
| Snappy | 8 of the 21 core-seconds | Our own loop, below |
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
| **One move of 32 bytes** | 48 to 50 | 14 to 15 |

A whole scan of 10 million keys went from 944 to 672 ms on Spark's file, from 986 to 689 on pyarrow's and from 809 to 706 on DuckDB's. A decoder of our own is a cost, so it takes only
plain blocks of 64 KB, and gives everything else, damage included, to the library. Fetches need those blocks' bounds anyway, and their separate walk over the tags (`846d3c92`) went away.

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

An import reads every INT96 column, [since nothing else vouches for it](values-that-a-footer-hides.md). In Spark 4.1's files that is 53 MB in 105 requests for 10 million narrow rows, and 1.05 MB in 8 for a wide file of 731 MB.
For 30 billion wide rows it comes to 240 GB. Making an `Instant` of each value took 35 ns a row; a test of its two numbers takes 20 to 25, decompression included.

Workers already shared the files of a large commit, but `import` into a new table and commits with values in their paths went another way, wholly on the server. All three now share from 256 files on.
The server still works from the other end, so that an import never waits for workers, and with 200 slots its part should be about 2%. That is arithmetic. A folder's import still reads each footer on the server first, to find the columns.
