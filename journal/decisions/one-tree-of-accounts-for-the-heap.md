# One tree of accounts for the heap

## The problem

Each way to run a node out of memory had been closed with a counter of its own. In sixteenths of the heap, requests' pools had 18,
sorts 8, decoded pages 7, tails 6, turns for footers and copies 5.5, and the cache 5.3. That is three heaps, and no counter knew of
another. The cache gave way only to a single reader of over 48 MiB, and then all at once.

## The design

`HeapAccount` is the tree, and `Heap` the one count. Each share kept its size, so work that fitted alone still does. A claim also
counts against the accounts above it: 11 sixteenths for all reads, 14 for reads, sorts and tails, and 16 for everything.
So reads leave room for the largest commit, and all lasting work leaves an eighth.

`Heap` never waits. There are four answers to a refusal, since work differs in what it can do:

| Work | Answer | Why no wait goes in a circle |
| --- | --- | --- |
| A request (`RequestClaims`) | Moves or cuts off stalled clients, then 503 | Its wait is bounded. |
| A read's pages (`ReadRoom`) | Gives all back, and goes on frugally | It holds no pages while it waits. |
| A turn (`HeapGate`) | Waits | Turns are taken in a fixed order. The wait for any other account ends after 30 s. |
| A sort | Spills more often | It does not wait. |

## Options

These were weighed by their sums. Only the chosen ones were built.

| Question | Option | Outcome |
| --- | --- | --- |
| The sum | Cut each share until they add up to one heap | Each would be a third as large, so an idle server would refuse what it takes today. |
| | Children that overlap, under parents that bound them | Chosen |
| Tails | Count them among the reads | Full tails would leave two sixteenths for a page that may have five. |
| | Refuse them when a parent is full | A build's sorts could then stop every fresh lookup. |
| | Count them, and let `TailBudget` alone refuse | Chosen |
| A turn in a full heap | Always grant one to an empty account | No deadlock, but the sum can pass the heap by a third. |
| | Wait a while, then `unavailable` | Chosen. The holder may be the very request that wants the turn. |
| The cache | Evict when a claim fails | Too late: claims and cache would then fill the heap, and the collector would have no room. |
| | Half of what is unclaimed | Chosen. A server's cache is whole until a third of the heap is claimed, and a worker's until three quarters are. |

Half of the rest did too little for forty scans of a 12 MiB value on 320 MiB: their 120 MiB of pages would leave the cache 100 of its
107 MiB. The rows and text made of those pages are in no account, so pages count twice against the cache, which leaves it 50.
The script for that race, `files/53`, never won it, before the change either, even with 224 MiB.
`HeapTest.aFullCacheGivesWayToScansOfHugeValuesAndGrowsBack` replaces it, and checks the sizes instead.

## Cost

One lock guards the count, and small work never takes it. A read's claim is rounded down to 256 KiB, so a point lookup has none,
and a scan takes the lock once for that much. It used to update a shared counter at each step. Every request also used to take the
pools' lock as it ended, whether it had claimed anything or not, and no longer does.

`bench lookup` ran seven times for each version, by turns, on 4 million rows and three cores of an overloaded machine. These are the
medians and ranges. The newer version also had ten minutes of other changes.

| | Before | After |
| --- | --- | --- |
| Both builds, in core-seconds | 10.0 (8.8 to 14.9) | 10.3 (9.4 to 12.5) |
| Server's CPU for a lookup, in ms | 5.07 (4.63 to 5.36) | 5.10 (4.84 to 5.41) |
| Key lookup, p50 in ms | 3.8 (2.8 to 4.1) | 4.6 (3.3 to 5.0) |
| Commit, p50 in ms | 18.8 (14.1 to 19.6) | 20.0 (17.2 to 26.2) |

The CPU is the same, but both latencies were worse in six of the seven pairs. That did not show again with the server on two cores of its own, and just this commit between the versions.
In three pairs at 1,000 keys a second, p50 was 1.01, 1.07 and 1.06 ms before, and 1.10, 1.08 and 1.04 after. The CPU for a lookup, with the compiler still at work, was 1.22 to 1.51 ms before and 1.53 to 1.62 after.

Six classes went (`Pool`, `ReadBudget`, `HeapShare`, `HeapCaches`, `FooterTurns` and `SortShare`) and two came. The hope of fewer lines
was wrong: the counters were a few lines each, and the tree and the shrinking cache add about 140. `ReadBudgetTest` is now `ReadRoomTest`.

## What the sum leaves out

- Three things are counted but never refused, so they can take the sum past the heap until other work ends: a tail's growth, the
  row that a slow client is being sent, and the least that a sort gets. That is 32 MiB, or a thirty-second of a heap under 1 GiB.
- Tables' lists of files are bounded by `FileRoom`, against the smallest server's heap, and are in no account.
- Neither are a worker's kept pieces, the values of `JobCache`, or the pages that builds and compactions read. Those readers have
  no end at which to give a claim back, so `HeapRoom` still asks the JVM.

Twelve clients that scanned, looked up, wrote, built and compacted 400,000 rows at once showed that this matters on small heaps. A node of both roles ran out of memory and ended with 256 MiB, as 0.4.0 does, and with 512 MiB.
A server alone failed one upload with 256 MiB, and nothing with 512. Afterwards it took every request again.

**The simulation shared one heap.** `DeterminismTest` then found a seed that failed only in a JVM that had run other tests. A simulated crash drops its threads, so their claims were never given back, which we take to be the cause.
Code now gets the heap from its `Scheduler`, and each simulated process has its own. The same test found that a layout's claim took its id from the JVM, and so differed between runs with several stores.

## What small heaps ran out of

We ran those twelve clients again on shared, busy cores, and read heap dumps. For merges, two workers of one slot built a postcode index of 33 million rows in 512 files, with `task_rows=43691` to make a piece of each.

| What a dump of 256 MiB held | MiB | The change |
| --- | ---: | --- |
| Rows that may be dead, waiting for their keys, in a node of both roles; in a server, with the log's deletes | 44; 46 | A check took 524,288 rows at once in any heap. It now takes one for each 4 KiB of heap, which is the same from 2 GiB, and counts them in `DOUBTS`. |
| The hashes that a sequencer keeps for other servers | 10 | They take at most a sixty-fourth of the heap for a table. |
| Whole small pieces, of which a merge wanted a block or two | 115 | A merge keeps only its own blocks. It claims them and its buffers in `MERGES`, and reads in more turns if room is short. |

| One run each, with all the changes | Before | After |
| --- | --- | --- |
| A server of 256 MiB under ZGC | Ran out after 49 s. Under G1 it lasted its 25 s. | Lasted its 70 s. It refused all but one of its lookups of a prefix or of 1,000 keys, and cut that one off. |
| Both roles in 512 MiB under G1 | Ran out after 49 s, with 57 MiB of a sort, 64 of tails, at least 36 of doubts, and many smaller things. A run of 25 s lasted, and so did one of 50 s under ZGC. | Lasted its 70 s, with 82 of 87 scans refused. One compaction took over a minute. |
| Both roles in 256 MiB | Ran out after 27 s | Not run again |
| The merges, on workers of 256 MiB | The workers ran out, and the build waited for one. | Built, and the checked answers were right. |

We then refused to start a node with under 256 MiB for one role or 512 for both (80a1bf4e), and took that out again. A lightly loaded node runs both roles in 128 MiB, and would have stopped in the middle of a rolling upgrade.
Those two are the sizes that lasted here, and no proof: doubts and a merge's least need are counted but never refused, and what the list above leaves out is still left out.

**The failure among [1,000 workers](../runs/scale-0.5.md) was not reproduced.** In 512 MiB our merges had up to 300 MiB in use after a full collection, and ended well. That build's pieces were about 30 times as large, and a large piece is never held whole, so its cause may be another.
We guessed at its connections, wrongly: 1,000 idle ones that had each asked for `/health` cost a worker 3.3 MiB.
