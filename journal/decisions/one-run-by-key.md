# One run by key, for 30 billion rows

At `64c9290` a run held under 2^31 rows. So 30 billion rows became 15 runs, divided by file, and every lookup and every round of settling visited all of them.
The import took 150 s on the servers and both builds 312 s. The goal was 200 s for all of it, ending in one run divided by key.

## Wide ordinals

Blocks already packed numbers of up to 48 bits, so only directories needed a new version, and only where a cut's ordinal is over 31 bits. A writer's shard and a small table's keep their bytes.
Sizes did not change (195 and 79 GB): a hash entry gives four more bits to its ordinal and saves four in its gap.

I missed one cost. Finding an entry's file was a binary search, now over 229,000 files and not 15,000. It showed only on the cluster, where it was on top of seven of the ten stacks of
workers that were scanning the index. `FileStarts` now looks the neighbourhood up in a table. I did not time that by itself.

## The shuffle

Segments had bounded the shuffle: 15 times about 340 pieces by 400 ranges. One segment with tasks of those sizes would be 4,800 pieces by 4,800 ranges. A merge reads a slice of every piece, so the slices
are pieces times ranges, and memory bounds both. All figures in this table are arithmetic for one index. Only the last design was built.

| Design | Cost | Verdict |
| --- | --- | --- |
| The old task sizes in one segment | 23 million reads, each under one block | No |
| Keep the segments, and merge their 15 runs | The index is read and written once more: 548 GB for both, or 48 s of the stores | No. Upkeep does this for old tables. |
| Pieces of 30 million rows, merged in memory, read from the store | A million reads, and a further merge pass of 35 ns a row. A lost task is 20 s of work. | No |
| Cuts before the pieces, with blocks aligned to them | No barrier and no waste at the edges. But it needs a pass of sampling, and a clustered column or a heavy value defeats a sample of files. | No |
| Push each slice to the worker that will merge it | The store needs the piece anyway. A lost worker takes all the input of its ranges, and ranges cannot move to a faster worker. | No |
| **Larger tasks, clippings, and one request to each worker** | 2,700 pieces by 1,200 ranges. About 120,000 requests to the stores, and as many to workers. | Taken |

- **Larger tasks.** A piece has 12.6 million rows, which is what the sorter's 400 MiB hold, and a range 30 million. The last of each are half that.
- **Clippings.** A read wastes one block on average, so these pieces have blocks of a quarter the size. Their directories then take 1.5 GB for the key, and a hundred workers would read 150 GB.
  Instead about a hundred tasks read them once and write out each range's part. The cuts still come from samples of all pieces, and the timeline's records stay as they were, but for a piece's worker.
- **One request to each worker.** A worker's pieces take 2.9 GB and it had 0.6 GB of memory for them, so they go to its disk. In the run, 306 GB came from workers, and their disks read 84 GB of it. The rest was still in the page cache.
- **Who is avoided.** With eight silent workers, none used to be asked. Losing a tenth of a hundred would have sent every read to the stores, so the rule now also needs fewer that answer.

Many inputs cost CPU. Merging 33 million entries on one core of a busy machine took 37 ns each from 100 hash pieces and 63 from 2,700, and 13 and 35 for sorted ones. Windows from a quarter to four times the size made no
difference that I could tell from noise. That is about 7 s of the build.

The changes were not timed one at a time at full size: each minute of that cluster costs 6.5 core-hours.

## The import

Workers inspect groups of files from the front of the list, and the server takes groups from the back, withdrawing their tasks. So no import waits for a worker that is busy, lost or blind to its files, and nothing is polled.
A worker reports no error: the server reads that group again and gives its own. This took the import from 150 s to 26.6 s, and 22.3 and 22.7 s in later runs.

A file still takes two requests. One read of its end would give the size and ETag too, but the stores answer a stat four times as fast as a read, so that would save about 2 s. The record is still one, and on one machine it took the
sequencer's thread 2 to 3 s for 229,000 files. A first import has no commits behind it. A later one of that size held them for as long, [until most of that moved before the lock](large-imports-beside-writers.md).

## The roofline

`bench stores` ran on all 100 workers at once, for 8 s a kind, against the 84 MinIOs. Plain TCP was not measured again: [earlier](separate-machines.md#the-network-was-not-the-ceiling) it gave such a machine 430 to 480 MB/s.

| Request | Rate | The job needs | Seconds |
| --- | --- | --- | --- |
| Stat | 104,000 a second | 229,000 | 2 |
| Read of 32 KB | 26,300 a second | 229,000 for the import, about 700,000 for the builds | 35 |
| Read of 2 MB | 13.8 GB/s | 758 GB | 55 |
| Write of 48 MB | 9.7 GB/s | 574 GB | 59 |
| **The stores** | | | **152** |
| **The workers' cores** | 200 | 34,100 core-seconds: 20,100 ours, 4,300 taken by the host, and the rest mostly the tunnels' | **171** |

MinIO reads about 1 MB of its disk for a read of 32 KB, which is why a footer costs a quarter as much as a column. The workers' line is the CPU that the run used, so it bounds the scheduling of this code, not better code.

| Phase | Seconds | Workers busy | Stores busy: median, busiest | Limit |
| --- | --- | --- | --- | --- |
| Import | 27 | 36% | 29%, 61% | About 15 s of requests. The rest is the server alone, before and after. |
| Sorting | 120 | 76% | 53%, 87% | Probably the slowest stores, since every task reads from all of them |
| Merging | 77 | 89% | 34%, 66% | The workers' CPU |

**The job took 223 s, which misses 200.** That is 76% of the workers' roofline, and 68% of the stores'. I had expected the barrier between sorting and merging to be the loss. It did not show, since
one build ended its sorting first and its merges filled the slots. The last tasks took about 7 s.

What is left, by arithmetic and not built:

| Change | Seconds |
| --- | --- |
| Send pieces to the stores that are quickest at the moment, or start one index's merge much earlier | Up to 28, the workers' idle time while sorting |
| Overlap the server's part of the import with the workers' | About 8 |
| Read each footer once, not three times | 17 of the stores' time, and 2 of the workers' |

## With faults

In another run ten workers were frozen and the sequencer was killed 177 s into the builds. **They took 244 s, which is 47 s more and misses the goal of 30.** The longest write took 1.5 s, and the write p99 went from 98 ms (196 writes) to 108.

Not all of that is the faults. Sorting had ended 7 s later than in the first run, and both builds ended it together, so the barrier did show: the workers were 54% busy for ten seconds. The faults then came when only 9 of 60 billion entries
were recorded as merged, not near the end. After them the workers stayed 72 to 86% busy, and the builds made 740,000 more store requests, as a tenth of the slices came from the stores. They wrote 38 GB more.

A new sequencer does not take over the results of running tasks. I had reckoned those at one task's length, about 10 s, and the run cannot tell that from the other losses. Which build ends its sorting first is left to a race, and should not be.
A crash of every node at 90% was not run at this size. By arithmetic it loses half of 400 tasks of 7,800, or 2.6% of the work, and less among the last ones, which are smaller.

A run between these two ended when a data store's machine was lost with its disk. Its build waited for the store.

## Small tables

By turns against `64c9290` on four cores of a busy machine, with a folder in memory. Each figure is the median of three warm builds, in seconds, for three turns.

| Rows | Key, before | After | Postcode, before | After |
| --- | --- | --- | --- | --- |
| 1 million | 0.10, 0.14, 0.14 | 0.10, 0.16, 0.17 | 0.12, 0.16, 0.19 | 0.10, 0.16, 0.17 |
| 30 million | 1.18, 1.66, 1.26 | 1.15, 1.51, 1.59 | 1.34, 1.62, 1.34 | 1.29, 1.49, 1.52 |

The turns differ by more than the versions. But the smallest key build took 0.05 core-seconds and two requests more in every turn, and I did not find out why. The later version has all the changes since that release.

## What the runs found

Counting the duplicate keys held a pin, and went on after its index was dropped. It kept half the slots, and held up cleanup for six minutes until I restarted the sequencer. It now ends with its index.

Both verifications then failed with `expired`. Each first waits for its instant to be settled, and the first round after a build probably took the 150 s after which they failed, with a retention of 60 s. The stores' traffic shows that neither had begun to read the columns.
A verification of the latest instant now moves on to a later one.

A second try, on the code from before that change, failed with `expired` too, for another cause. Its reads made one store slow, and all three servers gave the table up in turn within ten seconds, each finding that the store worked for another.
A takeover ends a read's pin, so cleanup probably took what the verifications needed, after their instant had expired. [Later changes](faults-at-full-size.md) mended both, and have newer runs.
