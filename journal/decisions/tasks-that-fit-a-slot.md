# Tasks that fit a slot's heap

At full size, [a thousand workers](a-thousand-workers.md) of one slot and 768 MiB took 252 s where fifty large ones took 160. They made 9.1 requests a file against 6.3, and 275,000 puts and listings against 119,000.

## The sort

A large backfill's pieces had 12.6 million rows whatever the heap. Their sorter claims 400 MiB, and sorts get half of a heap, which was 381. Nothing was left for the chunks that a pass keeps for its second index, so it read most of them again.

One such worker showed it on 400 files of the customer's table, with `segment_rows` and `task_rows` set to give pieces of that size. Each line is one run on three cores of a busy machine, and every answer was right.

| Rows of a piece | Requests a file | Full collections in all | Core-seconds of sorting tasks | Of all nodes in the builds | The builds, s |
| --- | ---: | ---: | ---: | ---: | ---: |
| 12.6 million | 9.1 | 9 | 16.3 | 41.9 | 33.0 |
| **8.4 million** | 6.1 | 1 | 14.7 | 37.7 | 28.7 |

The collections matter beyond their 0.1 s each, since each takes the pooled sorters and buffers away.

A second run with the smaller pieces took 34.9 core-seconds. Two with `-XX:+UseTransparentHugePages` took 36.8 and 37.7, so small workers keep their flags.

Each node's header already gave its heap. The board now knows the heap of a slot on the median worker, and `LargeSizes` makes a piece as many whole `task_rows` as fit there. From 900 MiB, which is the least that a worker gives a slot by default, nothing changes.

| Option | Verdict |
| --- | --- |
| Let a lone slot use more of its heap | No. The postcodes' sorter and their chunks would take over 400 MiB, beside the 320 that a process leaves free. |
| Claim less for hashes, which usually take a third of their claim | No. The postcodes need what they claim, and one heavy value makes hashes need it too. |
| Size by the smallest worker | No. One odd worker would give all the others more pieces to merge. |
| **Size by the median worker** | Taken. Smaller workers still spill. |

## The merge, by arithmetic only

A range of 33 million hashes holds about 250 MB as stored, and 28 KB for each input. With pieces that spill there are over 5,000 inputs, which is more than the 400 MB that merges get of such a heap. A merge that does not fit reads in turns,
and asks for each later turn of each input by itself. The smaller pieces number about 4,300, and would barely fit. So ranges are sized by the heap too: 25 million rows at 768 MiB, which makes about 30% more ranges. One worker with a few pieces cannot show any of this.

## What is not explained

We had guessed that spills made the extra puts. They did not: the two runs made 638 and 656. A thousand workers list the servers 25,000 times in 250 s. The other 130,000 may be the probes of stores that seem to limp, since
each process judges each of 97 stores for itself and puts a probe every second while it doubts one. That is by reading.

`BackfillSizesTest` holds the sizes for each heap. The count of requests was measured and is not a test.
