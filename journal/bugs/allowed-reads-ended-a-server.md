# Allowed reads ended a server

**Found by** testers, with eight scripts. Each ran a server of 512 MiB to 1 GiB out of memory.

**Cause.** Memory was counted only where someone had remembered it. [One owner for memory](../decisions/one-owner-for-memory.md) has the design that they share.

| Script | How it showed | What was in no account | Fix |
| --- | --- | --- | --- |
| `queries/07` | Sixty top-ten queries of a common value | Windows of addresses, of up to 48 MB each. A lookup claimed for them only as its answer grew. | Windows of addresses and of entries are charged as they grow, and keep fewer if they are refused. A query that has read 32,768 matches waits its turn. |
| `queries/01` | 300 conditions on a text of 1 MB | Each condition's own buffers | `QueryKeys` shares them, and counts them in `QUERY_KEYS`. |
| `queries/12` | An order by 16 functions of 8 MB | The sort key, its copies and each function's buffers | The same. Over a third of the heap gets 413. |
| `queries/04` | Forty scans with two lists | The 250,000 keys by which each skipped files | `Planner.plan` has no form without a claim. |
| `queries/02`, `guards/02` | `contains` with 15 MB | A string for each trigram | Only the first 1,024 are listed. The rows are tested for the whole text anyway. |
| `guards/03` | An estimate for a list | Millions of short keys, in a sample that was bounded by their bytes | The sample stops at the bytes of heap that the estimate has claimed. |
| `tail/05` | Lookups after upserts under a hash index on part of the key | Four million doubts of the delete log, read at once | Doubts are charged to the portion of rows that reads them, which shrinks. A round also gives up such an index once its doubts outnumber the table's rows. |

**Tests.** `GrowingWorkTest` on a server of 256 MiB, `WindowMemoryTest` and `DeleteLogTest`. The scripts were seen to fail before the change, and these tests were not. Only its script covers the round that gives up an index.

**Cost.** Large queries run two at a time on 768 MiB, and one at a time below that. While they queue, a scan gets 503 after its half second. An estimate on a list has a smaller sample.
