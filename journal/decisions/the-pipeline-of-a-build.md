# The pipeline of a build

The loops of a build are within twice their floor, yet its slots computed for a third of their time. This entry says where the rest went, what was changed, and what stands in the way.
All machines were AMD EPYC virtual ones. Each figure is one run, and every run had exact indexes and no wrong answer.

## Where a slot's time went

`bench customer --files 120 --way import --load quiet`, with three cores for the nodes and three for the store, under a wall-clock profiler. There were three slots.

| Slot-seconds | Half, 90% and the last task done, s | Computing | Waiting for reads | For its own writes | For peers or a limit |
| --- | --- | ---: | ---: | ---: | ---: |
| Sorting | 3.0, 5.1, 5.3 | 4.6 | 4.1 | 4.4 | 0 |
| Merging | 6.5, 7.1, 7.3 | 1.2 | 0.1 | 2.5 | 0 |

Both together held their slots for 3.9 s more while the server checked their reports. In a later run the collector also stopped all tasks for 1.9 s of 6.1.

## The roofline

A row costs a young worker about 320 ns for both indexes: 69 for reads, 53 for zstd, 30 to decode, 80 to hash and sort, 50 to merge, 19 for writes, and 15 for sharing the reads.

| | 720 files on 18 cores | 240,000 files on 50 workers of 4 cores |
| --- | --- | --- |
| Bytes read, pieces, indexes | 2.5, 0.95, 0.9 GB | 825, about 330, 274 GB |
| The tasks' CPU | 30 core-seconds: 1.7 s | Sorting measured 9,250, and merging is about 3,000: 61 s |
| The network's CPU | Small | 2,100 GB at 2.7 core-seconds: 28 s |
| Requests, in six prefixes | 3,600: 1.2 s | 1.2 million: 36 s |
| The store's CPU | 17 core-seconds on 6 cores: **2.8 s** | |
| The floor of the builds | 2.8 s, and about 15 round trips | **89 s**, or 100 with the tenth that the host took |

At full size each worker keeps about 7 GB of pieces. That fits no heap, so they lie on its disk, and mostly in the page cache. A range of 31 million entries is about 210 MB in 2,700 slices, and comes in about 100 calls.
On 25 machines of 8 cores it would be 14 GB each, which needs a free disk of 28 GB.

## What each change gained

| Change | By itself |
| --- | --- |
| Two slots a core in `cluster up` on S3, as a lone node already had | Both builds of 120 files: 7.8 s, against 9.7, and 8.6 under a profiler |
| Mapping the old generation ahead (`PromotionLead`) | Pauses in a first build: 0.3 s, against 1.9. They had been the wait for fresh pages. |
| A piece is stored while the next index is sorted, and a writer may be 96 MB ahead of the store | Not timed alone |
| At a distant store a task has two million rows, unless that leaves slots empty | 12 merges, against 30, with six slots |
| A slot is filled while its report is checked | Not timed alone. It was 3.9 of 21 slot-seconds. |
| Merges begin beside the record of their cuts | From the last sort to the first merge: 0.01 s, against 0.2 |
| The last range's record waits for no commit, and a tiny debt takes no second payment | Not timed alone. They were up to 0.4 s, and a pin, a task and a record. |
| [The limit on requests](../bugs/the-limit-collapsed-on-a-stale-measure.md) | In the model only |
| [Patience with keepers, and fetching in turn](../bugs/slow-keepers-passed-for-lost.md) | In the model only |
| A front for each two slots, and a ceiling for one store of many | Not timed alone |

The first four, the shorter closing and the limit, with both indexes in one request, gave these for 720 imported files on 18 cores. The take-in was still the old one, and had about 4 s of each.

| Ingest | Slots of each worker | The job, s | Sorting, merging and closing, s |
| --- | --- | --- | --- |
| None | 13 | 10.3 | 3.8, 1.9, 0.5 |
| Standard, on AWS's path | 13 | 12.5 | 5.8, 2.1, 0.5 |
| Standard | 9 | 15.3 | 6.6, 3.6, 0.6 |
| Standard | 18 | 14.3 | 6.5, 2.7, 1.2 |
| Standard, as the machine's first run | 13 | 18.0 | 7.1, 4.9, 1.0 |

## How many workers

A cold process costs 3 to 7 core-seconds, and each merge calls every keeper. So a build takes one worker for each eight million rows, where a file counts as 16,000 more. Beyond 500 workers it takes the square root, which gives the customer's table about 1,000.
Those that have built come first. A worker that is silent, stopping or busy with other work does not count, so the next takes its place. After a failure every worker may try, since a verdict needs them.
`ManyWorkersTest` holds ten times the workers to half as many requests and processes again.

**A shuffle in two levels was not built.** By arithmetic, 1,000 workers make 2.4 million calls at full size, which is about a tenth of the job's CPU. A second level moves and sorts every entry again, which is over a quarter.

## What did not help, and wrong guesses

- **JDK 25's ahead-of-time cache,** trained on this very job, for server and worker: 22.6 and 20.4 core-seconds against 24.1 and 22.1, and 10.0 and 12.1 s against 10.9 and 11.3. It holds no code. That is not worth 160 MB and a training run on S3.
- **G1** moved the wait for pages from the collector to the tasks: 11.3 core-seconds against 11.2.
- **A lead that grows with the heap** mapped 2.9 GB for 1.2 in use, during the build. Its length is now constant.
- **We took the slump of the first full-size sort for S3's limit on a prefix.** The machines' counters showed one store of 96 with no idle time and a third of the others' throughput, for a minute. Every task reads from every store, so all came to wait there, with up to 2,000 requests. We did not see inside that store.
- **Of the changes for speed in 0273521e,** only the limit on copies of tasks concerns builds, and it is back.

## What stands in the way

- **A short job is bound by cold JVMs and by the store.** Of 91 core-seconds for 720 files, 46 were in tasks, 25 in the workers' compilers, collectors and heaps, and 20 in the server. The benchmark's gateway and writers took 28 to 56 more, partly on the same cores, where workers have low priority.
- **Narrow rows gain little from any of this,** since they were bound by CPU. Half of c1dabe3's time and four times DuckDB's speed need less work for each row. Neither was timed again, nor were 4 cores against 20.
- **Every merge waits for the last piece.** At full size that tail was 14 s, and clipping takes about 4 more. Indexes that share their reads end together, so neither fills the other's gap.
- **Pieces are written to the store,** which is a sixth of the workers' traffic. It is what lets a worker die at no cost.
- **The S3 client** takes 1.5 ms of CPU for a read while it is cold, and sends bodies in writes of a few KB, for which it has no setting.
- **A poll still holds a thread** on each server. It takes no CPU.
