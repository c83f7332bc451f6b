# A backlog of keys had reads refused

**Found by** the history check, and shown by `history/15`, in which each sequencer's term is shorter than a round of settling. After all nodes were killed on a busy machine, 13 of 610 later lookups were refused too.

**Cause.** A read needed the whole tail in memory, and four places refused it where that could not be had at once:

- The tail was over `tail_heap_keys`, and settling did not get on.
- It was over that limit, and 32 reads of the table were waiting already.
- Other tables' tails left no room.
- Another read had been loading the tail for 2 s.

I did not find out which of them refused the 13.

**Fix.** [Two earlier attempts](takeovers-had-reads-refused.md) tried to make settling survive a fence. But a read needs no settling: it only has to know whether a few keys were written again, and the stored hashes tell that.
So a read whose tail does not fit collects its keys, and `StoredTail` finds their writes in one pass over the hashes. It holds about a million of those at a time. All readers of a table share a pass.
A read still waits for settling first, since that cures the cause. Once one has waited in vain, the others don't until a round has been recorded.

The limit of 32 kept one table's reads from taking all of a server's places. Now a read that waits for a tail gives up its place and its reserved memory, and takes one of 4,096 other places. Readers of a tail that is being loaded wait in the same way.

| Option | |
| --- | --- |
| A round that outlives its term | It needs a new pin, and does not help while there is no worker. |
| The server settles by itself | It needs the workers' memory on the server, and is lost with a term too. |
| `SlicedTail`, as for a dropped table | It reads all of the table's keys for each slice, even for a lookup of one row. |
| **A shared pass over the hashes** | Chosen. It writes nothing, so it works at every feature level. |

**Cost.** Nothing while the tail fits. Beyond that, each batch of a read waits for a pass, which makes one request for each unsettled part. A server that is loading a long tail now holds its reads, where it used to send them to another server.

**Tests.** `UpkeepTest.aTailThatOutgrowsItsMemoryIsReadFromTheStoreUntilAWorkerComes`, `ProgressTest.noneOfManyReadsIsRefusedWhileABacklogDrains`, `TailSearchTest` and `HttpServerTest.readsThatWaitForABacklogLeaveTheirPlacesAndMemoryToOthers`.
The first three used to demand the refusals. `ProgressTest.lookupsAreExactThoughNoTermSettlesAnything` takes the place of the script. The mutation is `stored-tail`.

**The fix at first ran servers out of memory.** A tester found that twelve scans of four million rows ended a server of 512 MiB. With no hash in memory, every row is a hit. A scan checks up to five groups of files at once, and their hits were counted only afterwards, in a claim that never waits.
Now a check of whole files that may have over 4,096 hits takes a turn in the account `TAIL_HITS`. That holds for a tail in memory too, where rows that were all written again are all hits. `SmallHeapTest` had once lost its server in that case, though I did not show that this was why.
A lookup's batch claims its hits while it waits for a pass. If there is no room it starts again with less, and in the end gets `unavailable`. The pass keeps a sorted list in place of a map of lists.
The cost is that only three full groups are checked at once in a heap of up to 2 GiB, and twelve in 8 GiB. All tables share these turns, so a slow store can hold up other tables' large scans and plans of unsettled files, and a commit that has to check such a file.
`SmallHeapTest.scansOverATailThatIsSearchedInTheStoreTakeTurns` loses its server without this change, and `StoredHitsTest` covers the lookups.
