# The shape of the backfill

A backfill sorts pieces of the table, writes them to the store, and merges them by key range, reading each from the worker that made it where
it can. At first merges read only the store, and three other shapes looked as if they might be faster. I built each on the same reader, sorter and encoder, and timed them in one process with no timeline:
`BuildAlternatives` and `PartitionFirst` in `format`'s tests. They landed in `c78c886`, were timed at `a6785d7`, and have been removed.

The table has 100 million narrow rows, in 16 pieces and 13 ranges, on 8 threads pinned to 8 cores of a 32-core AMD EPYC virtual machine.
Two other benchmarks ran on other cores. The store's files were in memory. *MinIO* holds pieces and output, on cores of its own.
*Delayed* is the folder store with 30 ms (p99 150 ms) added to every request, those for the table's files included. Figures are
seconds: the median and range of three rounds, after one to warm up.

| Index | Design | Folder | MinIO | Delayed |
| --- | --- | --- | --- | --- |
| shipment_id | **sort, then merge through the store** | 2.49 (2.02-2.76) | 2.51 (2.39-2.63) | 3.02 (3.00-3.15) |
| | partition first | 3.31 (2.73-3.48) | 4.09 (3.28-5.23) | 4.36 (3.22-4.49) |
| | pieces stay in memory | 2.23 (1.80-2.36) | 2.27 (2.26-2.44) | 2.60 (2.57-2.78) |
| postcode | **sort, then merge through the store** | 2.43 (2.37-2.72) | 2.69 (2.48-2.86) | 3.84 (3.69-3.95) |
| | partition first | 5.75 (5.35-5.97) | 6.27 (6.25-6.90) | 6.53 (6.00-6.79) |
| | pieces stay in memory | 2.04 (2.00-2.04) | 2.09 (1.97-2.18) | 3.12 (3.06-3.22) |
| both | **one after the other** (the sum) | 4.92 | 5.20 | 6.86 |
| | one pass | 5.00 (4.96-6.07) | 5.29 (5.19-5.55) | 6.08 (5.78-6.40) |

## Partitioning first

Tasks deal unsorted entries into key ranges, and each range is then sorted once. It orders every row once where the chosen design orders
it twice, so I expected it to win for hashes. It lost by a third to two thirds there, and took more than twice as long for postcodes
on an undelayed store.

Sorting first is what makes the shuffle small. A sorted piece takes 6.5 bytes a row for hashes and 3.1 for postcodes; unsorted entries take
10 and about 12. And the second ordering is cheap: it happens inside the cache, and for postcodes it handles only each piece's distinct
keys, a sixth of its rows. The rival had less tuning than the product, so the gap for hashes may overstate its loss. On the other hand
it was spared real work: it cuts on a sample of one file and never splits a heavy value. A true one would need a pass of sampling before
it could start, where sorted pieces give their samples for nothing.

## Worker to worker

*Pieces stay in memory* is the most that a direct shuffle could gain on one machine. It saves 10 to 14% for hashes and 16 to 22% for postcodes, and at first
I left it there. But on separate machines the stores were saturated by the merges' small reads, so I built the network part (`987b63b`) and timed three shuffles.

These runs have 3 billion rows and no ingest, on 32 workers and 24 MinIOs of 4 cores each, whose traffic goes through tunnels that use those cores. One warm
cluster changed its design between builds, with the switch that `d3a7733` keeps. Each figure is one build. The same design differed by up to 0.9 s within this
series, and by 2.4 s from a series twenty minutes earlier, so only larger differences count.

| Shuffle | Key, s | Postcode, s | Postcode bytes a row: from the store, from workers, to the store | Store requests |
| --- | --- | --- | --- | --- |
| Through the store | 16.1 | 8.6 | 9.2, 0, 6.3 | 155,000 |
| **From the workers, with a copy in the store** | 14.9, 14.0 | 7.9, 7.5 | 5.2, 3.9, 6.2 | 37,000 to 47,000 |
| From the workers, and never stored | 12.7 | 6.2 | 5.2, 3.9, 2.7 | 44,000 |

The last is faster by a further 12 and 20%, and I rejected it for its recovery. Every range needs every piece, so a worker that dies during the merge takes
its share of *all* unfinished ranges' input with it. If every worker dies near the end, a whole segment's sorting is lost, which is three quarters of its time.
It also fails when the pieces outgrow the workers' memory: 3 billion keys make 20 GB. With a copy in the store only running tasks are lost, and a worker
may forget a piece whenever it likes.

Workers first kept 384 MiB each. On those 32 that was too little: the first segment's pieces were gone before its merge began, and 8 of 20 GB came from the
stores. They now keep up to 1 GiB, as their heap allows.

### When a worker does not answer

A first version of the exchange was right, but could be very slow in two cases that reading it again showed (`6f9e6b2`).

- **Wrong bytes** failed their checksum, which was taken for damage in the store, and the segment was sorted again: for ever, if the worker stayed wrong.
  The merge now starts again on the store alone, and only a second failure is damage.
- **A firewall between workers** cost 2 s for each of them, 16 at a time. With 500 workers that is a minute, but a silent one is avoided for only 30 s, so every task would pay it.
  While eight are avoided, none is asked now.

With one of four workers frozen as the merge of 100 million keys began, each other worker lost 2 s once, and the build took 6.7 s where the one before took 5.6.
A killed one cost nothing that showed (3.5 s after 4.0). Both ran on four cores of a busy machine.

## Keeping 128 cores busy

On 8 cores of those machines the key took 92 s, so an efficiency of 70% needs 8.2 s on 128. There the workers' cores were about 60% busy. The log of tasks showed
two rounds of sorting and one and a half of merging, a few sorts that took twice the median and held up their segment's merge, and some stores saturated while the
mean was half idle. I tried these in the series above.

| Change | Key, s | Postcode, s | Verdict |
| --- | --- | --- | --- |
| With the next two (`4230179`) | 14.9, 14.0 | 7.9, 7.5 | |
| Without writing to the stores by turns | 14.0 | 7.6 | No gain, so I removed it. I had expected a second: by chance one store of 24 gets 1.7 times its share of a round. |
| Without early copies of the last tasks | 16.1 | 7.1 | Copies redo 5 to 9% of the sorting. They save the key from one task of 8 s, and cost the postcode more than they save. I went back to copying after 2 s, not 1 s, and behind the queue. |
| 784 pieces that shrink towards the end, not 514 | 14.8 | 8.5 | More bytes are read twice at the ranges' edges |
| 512 ranges, not 355 | 14.0 | 7.7 | No gain |
| Both | 14.7 | 8.0 | No gain |

On fresh workers, one slot a core took 15.8 and 7.6 s against 15.2 and 8.4 with two, and tasks of half the size 16.9 and 9.1. I did not build one request to
a worker for all its pieces: on one machine a request cost about 0.25 ms, which makes 3% of the cores' time here.

None of this helps because the limit is bytes. A key build moves 118 GB, half of it the column itself. While all slots were full the machines moved 10 to 15 GB/s in sorting and
merging alike, where plain TCP between them reached 18.5. The tunnels took over a third of the workers' busy time. Even the shuffle that stores nothing is far from 8.2 s.

## Reading the pieces back

The goal is to read at most 1.5 times the indexed column's bytes. The table's files are read 1.0 times, but the postcode column takes only 4.9 bytes a row, and
its pieces take 3.2 to over 5, the more the smaller they are. Counting those, a build of 786,000 wide rows read 1.86 times the column.

My first plan was denser pieces, which would have to take under 2.45 bytes a row. Arithmetic ruled that out before I built it. The postcodes have an entropy of
18.06 bits. Coding each key's ordinals apart from the others', as any piece that is cut by key must, adds 1.44. That is 2.44 bytes with a perfect coder, endless
pieces and no keys stored at all. So the only way is for some rows not to be read back.

| Option | Reads over the column | |
| --- | --- | --- |
| Rice codes for the ordinals | 1.62 in place of 1.66, where no piece is kept | Built (`ec44ad8`) and taken out: see below |
| Spill pieces that outgrow memory to the worker's disk | 1.0 from the store at any size | Not built: the same bytes are read, and its writes may share a disk with commits |
| Leave the pieces as runs | 1.0 | Not built: upkeep would merge them just after the clock stopped |
| **One task for a table of up to a million rows** | 1.0 | Its piece is the run. A larger table would wait for that one core. |
| **A worker keeps its last pieces** | 1.0 on one worker, until they outgrow its memory. 1.50 on two workers and 1.72 to 1.81 on four. | It keeps the buffers that it sent, so nothing is copied |
| **And serves them to the others** | About 1.0 from the store on any number | The same bytes travel between workers |

Rice codes took pieces of 6.2 million postcodes from 3.23 to 3.01 bytes a row, and those of 260,000 from 4.15 to 4.08. On one core, by turns in one process, sorting and merging took
88 to 96 ns a row with them and 83 to 94 without: 3% more in one process and 6% in another. By arithmetic they would bring four workers from 1.52 to 1.49, and leave many workers at 1.6.
That is a slower build for a ratio that still misses on a cluster.

A worker of eight slots kept only 768 MiB, two thirds of its cache's size. With the whole 1 GiB, a billion postcodes went from 1.56 to 1.50, and 300 million from 1.16 to 1.00. The price is a quarter
of a GiB for tables of every size that fills it. Nobody tells a worker that a build has ended, and a message for that could be lost, so it drops its pieces after a minute or two with no use.

So the goal is met for the store, whose requests and bandwidth the writers share. With the bytes between workers it is missed, and by the arithmetic above
any shuffle of this column among many machines must miss it, or meet it only with a perfect coder.

## One pass for several indexes

Parquet keeps columns apart, so two indexes on different columns share only a footer and the task's start. On the folder store and on MinIO
one pass gained nothing. With delay it gained 11%, by having more requests in flight, which two builds that run side by side also have
if there are slots for both. It would tie together builds that are planned, throttled and aborted apart, and double a task's memory. So each
index has its own pass.

## Sizes of pieces and ranges

The first version gave every task 4 million rows. A piece stores each distinct key once, so larger ones should be cheaper: 100 million postcodes
take 292 ns a row in pieces of 0.4 million and 165 in pieces of 8.4 million (one thread's time, on a busy machine). But pieces of 12.6 million
were no faster end to end than those of 4 million (6.3 s against 6.1 s for 300 million rows, with a neighbour on other cores), and needed 8.9 GB
where those needed 6.5. Pieces shrink towards the end of the backfill so that no slot waits long for the last one.

With pieces of up to 8.4 million rows, a worker's memory grew from 3.8 GiB at 100 million rows to 5.5 at a billion. There were two causes. A table of 100 million rows never
filled eight pieces of that size, so the largest is now 6.3 million. And a sorter that met a slightly larger piece than its last discarded its arrays, which stayed resident
as garbage: six builds of the same table took the worker from 3.8 to 4.8 GB. Sorters now come in two sizes for each doubling, and the same six builds level off at 4.2.
That left a growth from 4.1 to 4.8 GiB. A merge read into buffers of many sizes, up to 192 MiB of them, and made its decoded blocks anew. It now reads into slabs of one size, 16 MiB
in all on a folder and at most 64, and uses its blocks again (`41eb6ee`). After that, eight slots went from 3.7 to 4.2 GiB. Histograms of the heap after a key build put
164 MB of live objects between the two sizes. 151 MB are arrays of numbers: sorters of the largest size, which a small table does not give to every slot, and one decoded block for each
piece in each merge. Most of the rest is cached footers. All three have bounds that do not depend on the table.

The growth is now 2%, from 4.78 to 4.87 GiB, where it was from 4.2 to 4.7. So the smaller table rose to meet the larger: the pieces of its two indexes now both stay in memory. [Even windows](#merging-many-pieces) came first, and
with those alone the same files six times over took 4.69 GiB against 4.52.

With 100 slots the first rule made 390 pieces and 400 ranges of a 1.5-billion-row segment: 156,000 reads of 60 KB. At about 0.5 ms of the SDK's
time each, the requests would cost more than the merging. That is arithmetic and not a measurement, but `BackfillSizes` now aims for at least
32,768 entries a read, unless that would leave slots idle.

## Merging many pieces

On one warm core a billion keys took 11.9 times as long as 100 million. The sort costs the same for each row, but the merge has 160 inputs where it had about 20. To study that, I
merged 250 million keys from 21 pieces and from 159, three times each on single cores of a busy machine.

| Pieces | Change | Merging, s |
| --- | --- | --- |
| 21 | | 6.4, 8.1, 8.4 |
| 159 | | 10.4, 10.6, 12.1 |
| 159 | Reads 2.5 to 4 times as large | 10.3, 10.4, 12.1 |
| 159 | Windows four times as large | 10.5, 10.7, 13.1 |

I had blamed the 186,000 small reads of that billion, but larger ones changed nothing. The next guess was that 159 decoded blocks outgrow the core's cache. It was half right, and smaller
blocks were not the cure. Separate runs differed by more than the effects, so the versions ran in one process, task by task in turn, on one core of a busy machine. Even so, two copies of
one version differ by up to 10%. Figures are nanoseconds a row for merging, and compare only within a line.

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| Hashes, 150 pieces: each piece's first block has a random length | 62 | 57 | Yes |
| And blocks of a quarter the size | 57 | 58 | No |
| Walk to a window's end, and deal into one partition with a plain loop | 47 | 40 | Yes |
| And pack bits a whole word at a time | 40 | 39 | No: within the noise |
| And windows twice as large | 39 | 44 | No |
| All that was kept (`d7af514`, `10ffb90`) | 52 | 38 | 16 pieces took 34 to 36, in another process |
| Postcodes, 160 pieces: all that was kept, with windows twice as large | 51 | 46 | |

- **Windows were not even.** They end at every tenth block floor, and pieces of like data and size have their floors at nearly the same keys. So some windows must have been almost empty,
  and others have held a block of every input.
- **Searches waited on memory.** Each window made a binary search in every input's block, and three in a sorted one, after the block had left the cache. A walk from the last position
  reads only lines that the copy needs next, and their misses overlap.

End to end the gain for the key did not show. On an idle machine, by turns, a billion keys took 125 to 133 s on one core before (`a445166`) and 118 to 128 s after. The growth from 100 million was 9.4 to 10.7
before and 10.1 to 10.8 after. So the 11.9 probably came from a machine whose other cores were busy and shared the cache, where I measured the table above. I did not repeat the billion there.
Postcodes went from 118 to 126 s to 99 to 104, mostly by [a quicker sort](sorting-keys.md#spelling-keys-from-their-codes).

## As built

The share becomes one run, divided by key. Above 69 billion rows it is built as several **segments**, which upkeep then merges.

1. A sorting task reads the indexed columns of a few files and writes one sorted **piece**.
2. When all pieces are there, samples from them fix the key ranges.
3. A merging task reads one range from every piece and writes that range's final shard.

| Rows | Pieces and ranges | A merge finds its blocks |
| --- | --- | --- |
| Up to a million | One piece, which is the run | |
| Up to two billion | At most about 512 of each | In the pieces' directories |
| More | Pieces of up to 12.6 million rows, ranges of up to 34 million | In **clippings**: a few tasks read each directory once, and write out each range's part of it |

Each sorting and merging task is a record on the timeline. A new sequencer goes on from those records, and a lost worker costs only
the tasks that it was running. `rows_done` counts the sorted rows. A task is run again if it takes over 2 s and three times the mean of its kind,
or 1.25 times among the last eighth.

Every piece goes to the store. Its worker keeps a copy, in memory or, above two billion rows, in up to 16 GiB and a quarter of the free space of `--dir`.
A merge asks each worker for all of its pieces at once, and checks the bytes against the recorded checksums. It reads the store if the worker has let a piece go, gives
wrong bytes, or has not answered within 2 s and 0.1 s for each MB. Such a worker is not asked again for 30 s. While eight or more are avoided and fewer answer,
as behind a firewall, none is asked. Without the copies, a backfill of 30 billion rows makes about three million small reads of the store.

A piece holds whole files, with one exception. Under a rate limit, a file that takes over a second and holds over a tenth
of the table is sorted in steps, and each step is recorded. So even a table of one file shows durable progress.

A build does not hold data files. If a file expires before its turn, no readable instant has it, and it is left out. So
a long build delays neither cleanup nor erasure, and the only space that it holds is its own pieces.
