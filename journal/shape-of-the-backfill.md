# The shape of the backfill

A backfill sorts pieces of the table, writes them to the store, and merges them by key range. Three other shapes looked as if they
might be faster. I built each on the same reader, sorter and encoder, and timed them in one process with no timeline:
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

*Pieces stay in memory* is the most that a direct shuffle could gain: no store, and a network that costs nothing. It saves 10 to 14% for
hashes and 16 to 22% for postcodes. I did not build the network part, which could only lower that.

Against it stands recovery. Every range needs every piece, so a worker that dies during the merge takes its share of *all* unfinished
ranges' input with it, and the merge stalls until its pieces are sorted again. If every worker dies near the end, a whole segment's sorting
is lost, which is three quarters of its time. Through the store only running tasks are lost. Workers would also have to keep and serve 6.5 bytes a row,
and reach each other. A sixth of the time is a fair price for not doing any of that. The sum changes if the store's bandwidth is the limit,
since the shuffle is a third of a hash build's bytes; these runs don't cover that case.

## Reading the pieces back

The goal is to read at most 1.5 times the indexed column's bytes. The table's files are read 1.0 times, but the postcode column takes only 4.9 bytes a row, and
its pieces take 3.2 to over 5, the more the smaller they are. Counting those, a build of 786,000 wide rows read 1.86 times the column.

My first plan was denser pieces, which would have to take under 2.45 bytes a row. Arithmetic ruled that out before I built it. The postcodes have an entropy of
18.06 bits. Coding each key's ordinals apart from the others', as any piece that is cut by key must, adds 1.44. That is 2.44 bytes with a perfect coder, endless
pieces and no keys stored at all. So the only way is for some rows not to be read back.

| Option | Reads over the column | |
| --- | --- | --- |
| Rice codes for the ordinals | About 1.55 at best, computed | Not built: it misses anyway, and is a new format version |
| Leave the pieces as runs | 1.0 | Not built: upkeep would merge them just after the clock stopped |
| **One task for a table of up to a million rows** | 1.0 | Its piece is the run. A larger table would wait for that one core. |
| **A worker keeps its last pieces** | 1.0 on one worker, until they outgrow 384 MiB | It keeps the buffers that it sent, so nothing is copied |

Kept pieces are the part of a direct shuffle that costs nothing in recovery, since the store still has every byte. But a merge finds only its own worker's pieces, so
with W workers it is spared one read in W. Two million wide rows read 1.00 times the column on one worker, 1.50 on two and 1.72 on four, and eight million 1.81 on four. On a real cluster the goal
is therefore missed for this column, and only a direct shuffle would meet it, by moving the same bytes on another path.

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
That left a growth from 4.1 to 4.8 GiB. I suspect the merge's read buffers, whose ranges are twice as large at a billion rows, and the cache, but did not measure it.

With 100 slots the first rule made 390 pieces and 400 ranges of a 1.5-billion-row segment: 156,000 reads of 60 KB. At about 0.5 ms of the SDK's
time each, the requests would cost more than the merging. That is arithmetic and not a measurement, but `BackfillSizes` now aims for at least
32,768 entries a read, unless that would leave slots idle.
