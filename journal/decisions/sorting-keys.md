# Sorting keys

A build may spend 333 ns of one core on a shipment id and 250 ns on a postcode, everything included. Decompressing the id's
pages alone takes 45 to 65 ns. This note is about the rest.

Unless they say otherwise, figures are nanoseconds a row on one thread of a 32-core AMD EPYC virtual machine that other work kept
busy, so only differences above about 15% mean anything. End-to-end figures are in
[the runs of release 0.1](../runs/build-0.1.md).

## Records of 16 bytes, then of 8

A 48-bit hash and a 23-bit row index don't fit one word, nor do an 8-byte postcode and its index. So the first version
(`8439e49`) sorted two-word records by their top digit, recursively, with insertion sort at the leaves.

| Keys already in memory, pieces of 8.4 million | 16 bytes: sort, merge | 8 bytes (`dbba845`): sort, merge |
| --- | --- | --- |
| UUID text, hashed | 82, 72 | 43, 34 |
| Postcodes | 126, 37 | 96, 27 |
| Integers, sorted | 252, 137 | 198, 108 |
| Five values of up to 16 bytes | 41, 7 | 70, 9 |

The second version gets to one word in two ways.

- **Hashes** are dealt into partitions by their top bits as they arrive. The partition implies those bits, and the index takes
  their place. A partition of 32,000 records and its copy fit the second-level cache.
- **Other keys** are coded. One pass notes which byte values occur at each of 8 positions; the code is then a number whose digits
  have those bases. A postcode shrinks from 64 bits to about 40, a shared prefix to nothing, and the bits that remain are dense, so
  radix passes are not wasted on the gaps between letters. Keys that still tie go round again on their next bytes.

Inside the cache it sorts from the lowest digit up, which has no branch to mispredict. Five values got slower, because a value
longer than the window takes a second round where 11 bytes had been enough. That shape is still the fastest, so I let it be.

## Fresh memory cost more than the sort

The first profile had 26% of all samples in the kernel's page clearing, more than in the sort itself: about 3 ns for each byte
that the process touched for the first time, probably since the host backs a virtual machine's pages only then. I had thought of
allocation as nearly free. A task allocated 270 MB to sort in and 21 bytes a row to read into, and the collector walked those
through the whole heap.

Sorters and bulk buffers are now kept between tasks (`ObjectPool`, `Buffers`), behind soft references so that they can't cause an
out-of-memory error. With so little garbage a nursery of 64 MiB a slot is enough. Pre-touching the heap seemed to help the first
build too (6.4 s against 7.5 s for 300 million ids on 8 cores, one run each, with other nursery sizes), but it makes every start slow
and every idle worker large, so it is not the default.

## Merging without a heap

A tournament tree over 256 inputs makes eight unpredictable comparisons for each entry. The merge instead walks its range in
windows of a few blocks, takes each input's entries below the window's end, and hands them to the same radix sort. For sorted keys it
sorts each input's *distinct* keys, and their ordinals follow in runs. The block floors in the directories give the window ends, so
memory stays bounded under any skew. I did not build the tree; the measurement that the design started from put a 64-way one, with
writing, at 62 ns for postcodes, against 27 to 37 here.

I expected the number of inputs not to matter. It does, somewhat: hashes take 40 ns from 12 inputs and 68 from 256, whose decoded
blocks no longer share the cache. It was 85 until windows stopped regrowing their partitions. [Most of the rest has gone since](shape-of-the-backfill.md#merging-many-pieces).

## The compiler's warm-up

On a fresh worker the optimizing compiler used 10 to 19 core-seconds, a third of a whole 300-million-row build. It inlines the
Parquet reader, the sorter and the encoder into a few huge methods, and compiles those again whenever a rare branch is first taken.

| Option | Compiler seconds: ids, postcodes | Warm million rows a second per thread |
| --- | --- | --- |
| none | 9.7, 19.5 | 4.5, 4.3 |
| `-XX:FreqInlineSize=100` | 5.2, 6.8 | 4.5, 4.2 |
| `-XX:InlineSmallCode=1000` | 8.1, 9.9 | 4.5, 4.0 |
| `-XX:MaxInlineLevel=4` | 7.3, 11.5 | 4.3, 4.0 |
| `-XX:LoopMaxUnroll=2` | 11.1, 16.0 | 4.6, 4.2 |
| no uncommon traps | 11.6, 16.2 | 4.2, 4.1 |

Workers run with the first, and [warm up as they start](first-build.md). Writing out the coder's 8-step loops, and hiding the hash's loop from the unroller, changed nothing
that I could measure, so neither stayed.

## Small runs

A writer makes a run for each index in every commit, and workers merge them by eights, many times a second. That code was the bulk path with fresh buffers, each grown by
doubling. `Workspace` now keeps the sorter, the encoder and the decoded blocks between uses. From `SmallRunBenchmark`, at 9,000 rows a commit, one run of each version on a busy machine:

| | Before: ms, KB of garbage | After |
| --- | --- | --- |
| A hash run | 0.39, 872 | 0.32, 61 |
| A sorted run of postcodes | 0.78, 1,547 | 0.56, 62 |
| A merge of eight hash runs | 5.0, 5,115 | 3.7, 2,002 |
| A merge of eight sorted runs | 9.4, 9,511 | 6.9, 1,476 |

The best times barely moved for runs, so the gain is the garbage. What a run still allocates is its own bytes. A merge's rest is its inputs and the copies that the
benchmark's in-memory store makes. Those inputs used to enter the read cache too, just as they ceased to exist.

## Unique keys

When no key repeats, the encoder's work for each key shows. Its comparison with the key before took 14% of a build of prefixed ids, also in the merge, where every byte
is in the cache. It had just copied that key, and I took the cost for reads that wait on those stores. Comparing with the key where the sorter has it, and copying up to
48 bytes by words, took comparing and storing together from 15.4 to 12.5% of the samples: less than I had hoped. Each block also made a new zstd context, and now borrows one.
On one thread, old and new side by side on a busy machine, sorting prefixed ids still takes about 210 ns a row, and merging them fell from 139 to 117. End to end the gain is
lost in the noise, and this is still the slowest shape.

## Spelling keys from their codes

After the sort, fetching each distinct postcode missed the cache twice, for its offset and its bytes: 24 of the sort task's 140 ns a row. The pass that notes the byte values took 12 more.

- When every key fits the code's window, the sorted record already says which key it is. The encoder now gets keys that are worked out from the code's digits.
- The code is learned from every 31st key. A key with a byte that the sample missed gives a code out of range, teaches the code that byte, and has the coding pass repeated. So the worst case costs what every case did.
- Keys that are still fetched have their padding touched too. The copy reads 16 bytes, which often crossed into a line that nothing had asked for.

By turns in one process, sorting 100 million postcodes went from 125 to 103 ns a row (`b57265e`). Timestamps in table order first got slower, from 98 to 140, for three reasons. Nine divisions a key
cost 40 ns, so they became multiplications. A sample of every 32nd key seems to have kept step with the counter and missed values, so the step is a prime. And keys that are nearly in order are fetched for almost
nothing, so spelling is used only when neighbours in the order lie far apart. They now take what they did: 120 ns against 125.

## Two builds that had got slower

**The skewed `status`.** By the profile, its loss against `64c9290` was all in the coding loop, which took 5,400 samples against 3,200. My guess is that a wider warm-up had made the compiler keep the loop's rare call, for a byte that the sample missed.
That call is now made afterwards. And keys longer than the window, though all equal, were coded and sorted a second time, which they no longer are. On one thread of a busy machine the median row took 52 ns, then 46 with the first change, and 38 with both.
Later builds took 0.9 to 1.1 s against 1.2 to 1.5. Writing out the coder's eight steps again gained nothing.

**Later postcode builds on large files.** Some files of 10 million rows are sorted whole and the others in halves, and a task got whichever spare sorter came first. So each build grew more of them to the larger size,
and the collector stopped all slots for up to half a second while one thread copied such an array. A task now gets the spare that fits best, and sizes are rounded more finely. Three builds allocate 1.8 GB for sorters in place of 3.2.
With the new Snappy decoder too, the second build took 1.7 to 2.1 s against 3.5 to 3.9, on a machine that is slow to hand out memory. First builds there were no better: 2.2, 7.6 and 7.6 s against 6.0, 6.5 and 6.7.

Four more ideas for first builds were tried with three clusters at once, on a host so uneven that the same code took 4.2 to 12.2 s. Their times prove nothing, so none was kept. The first two did shorten the collector's pauses in both rounds.

| Idea | Seconds of pauses in four builds: first round, second |
| --- | --- |
| None | 1.3 to 1.7, 1.9 to 2.3 |
| A sort buffer of 100 MiB, and so more shards | 0.4 to 0.5, 1.0 to 1.2 |
| Keeping no pieces in memory when the store is a folder | 0.8 to 0.9, 1.4 to 1.7 |
| That, and a nursery of 96 MiB | 0.9 to 1.1, 2.0 to 2.1 |
| A sync for every 8 MiB | 1.4 to 1.5, not run |

## What is left

The profile is flat. For ids, zstd takes about a quarter; hashing, dealing, sorting, packing and the kernel's copies take 5 to 8%
each. Of sorting postcodes zstd takes a fifth, the radix sort another, and coding a seventh.

## Writing and merging, as built

A task reads the indexed columns of some files into flat buffers and radix-sorts them. Rows that overflow its 400 MiB become a further
shard. A backfill leaves those shards as they are, uncompressed and overlapping, as a *piece*. Writers of large parts, stragglers and compaction merge them at once.

A merge is cut into key ranges by the recorded samples, or evenly for hashes with no heavy value. A task reads one range from every input
and writes that range's shards. It holds one decoded block for each input, and up to 64 MiB of their bytes, or 256 MiB in a large backfill.

For each shard the timeline records its byte range, its directory's length and checksum, its entry count, a cut on each side, and up to 64 sampled cuts. Their keys are shortened to 128 bytes, or as many as
tell the shard's blocks apart, up to 4,096. On an object store the first merge of an unsorted shard takes its bytes from the sequencer's memory (16 MiB), unless it would wait behind eight tasks or more.
