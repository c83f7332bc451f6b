# Lookups behind a slow store filled the heap

In a run at full size, ten lookups of whole wide rows a second met a store whose link was full. About 400 piled up on one server, filled its 9.6 GB, and it stopped answering.

**The cause.** A fetch of one row from a file with no map counted each page only when it opened it. Its buffers, 17 MB a lookup, were counted nowhere while they waited for the store. A fetch of two rows did count them. Now both do, so reads past their account get 503.

**A second queue.** The first attempts to repeat it had a folder as the main store, and the heap stayed empty. There a lookup keeps its turn on a core while it reads, so the others waited for turns, with no bound, until every caller had given up. One that has waited 5 s for its turn now gets 503.

One server of 1 GiB, 10 lookups a second of 20 pages of 1 MB, and MinIO behind a proxy of 60 MB/s, once each:

| Path | Before | After |
| --- | --- | --- |
| Distant (`--store-delay`), 200 lookups | `OutOfMemoryError`. One was answered, and `/health` was silent from the sixth second on. | 19 answered in 6.6 s at the median, and 181 refused in 2.1 s. `/health` took at most 0.04 s. |
| Near | Of 300, 143 answered in 22 s at the median, and 157 not in 40 s | Of 200, 66 answered in 7.2 s, and 134 refused in 5.8 s |

`RequestsTest` holds the first to a count, and fails without the fix. The second has no test.

**Open.** A refusal takes seconds, and is not at once. On the distant path the link could have served about 70 of the 200, and it is not known where the rest of it went. The full run's store sent about 80 MB for each lookup, which is not explained either. Hedging is not the cause, since it repeats no read over 512 KiB.
