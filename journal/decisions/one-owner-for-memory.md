# One owner for memory

This builds on [the tree of accounts](one-tree-of-accounts-for-the-heap.md), and replaces what [the first design](bounding-memory.md) says of `HeapRoom`.

## The problem

Testers ended nodes of 512 MiB to 1 GiB in thirteen ways, all with allowed reads and commits. The tree of accounts was sound, but three things went round it.

- **Counting was optional.** A reader of a file was given `ReadRoom.uncounted()` or nothing, and a query's buffers had no allowance at all.
- **Work with no known need guessed.** `HeapRoom` gave each reader and each update 48 MiB that nobody added up, and beyond that looked at the free heap and ran the collector. Twenty updates stayed under 48 MiB each. Six larger ones collected garbage for every row.
- **Nobody queued.** `HeapGate` and requests polled, so a large claim starved among smaller ones.

## The design

`Heap` keeps the one count, and now also the one queue, `HeapQueue`. Every piece of work is of one of four kinds.

| Kind | Holds its memory by | When room is short |
| --- | --- | --- |
| A request with an estimate | `RequestClaims`, with the rule `SHARE` | It queues. It gets 503 after half a second, or after a minute once it has done much work. |
| Work whose need is known | `HeapGate`, with `TURN` | It queues, and runs alone if it is larger than its account. |
| Work that grows, and cannot start again | A patient `ReadRoom`, with `GROWTH` | It queues, and one such piece of work *leads*. |
| A read that can do with less | An eager or frugal `ReadRoom` | It never waits while it holds pages. Its windows keep fewer rows, or it starts again. |

`HeapLimit` alone says what can never fit, which is a third of the heap for one thing. It is no `Allowance`, and only wraps one, so it cannot stand in for counting as `HeapRoom` did.

**The queue is by age, for each account.** Work that holds nothing never passes an elder. Work that holds some takes what fits, since the elder may be waiting for it. Up to 4 MiB passes too, so small requests do not wait behind large ones.

**Growers do not wait for each other.** When they have filled their account, the eldest that asks becomes its lead. It grows outside the account, against the accounts above, until it ends. So all that fits alone ends in turn, and an account of growers holds at most one and a half times its size and its lead. Trino's reserved pool did the same for its largest query. Two more rules close the circles that are left:

- Claims of the lead's own thread lead too, since a comparison of two files holds two readers.
- The lead gets a usual file's 48 MiB, or an eighth of a small heap, even if the heap is full. Its holders may be waiting for that file.

Behind those, a wait in a queue that has stood still for 30 s ends with `unavailable`.

Work that can do with less also leaves [a fixed margin](../bugs/builds-and-tails-ended-small-nodes.md) of a small heap.

**What cannot be forgotten.** Each way to read a Parquet file, a vector or the delete log either takes an allowance or makes its own room in `FILE_READERS`. `TextMapper`, windows of addresses and entries, sort keys, tests of rows and `Planner.plan` have no form without one. `ArchitectureTest` forbids a look at the free heap, and lists the classes that may still use `Allowance.CLAIMED` or a `KeyBuffer` with no allowance. That list should only shrink.

## Options

Only the chosen ones were built.

| Question | Option | Outcome |
| --- | --- | --- |
| Who carries the allowance | The request's threads, as they carry its share of the cores | Nothing could forget it. But a task reads thousands of files, so each reader must give back by itself anyway, and a load that others share would be charged to one request. |
| | An argument, or the reader's own room | Chosen |
| Growers that run out together | Refuse one, as uploads do | The work is lost, and a repeat joins the same crowd. |
| | Claim the greatest need first | An update's need is known only once its rows are read, so every one would take a third of the heap. |
| | One leads | Chosen |
| Whether the lead counts against its account | Yes | One long compaction of a wide file would stop every other reader of over 4 MiB. |
| | No | Chosen. The bound on the sum is the same. |
| A build's readers | Queue like any other | Sorts take what is free, and then wait for their readers. |
| | 48 MiB each in `BUILD_BUFFERS`, never refused, and the rest queues | Chosen. Slots bound their sum, and the main job takes no new wait. |

**Two first tries passed their scripts and were no use.** With its windows counted, the server lived through sixty top-ten queries, but they shared its cores evenly and 58 timed out after 90 s. So a query that has read 32,768 matches now waits its turn among the large reads. On the same busy cores 48 then got their rows, and 12 got 503 after their minute.
With their memory queued, only 8 and 10 of twenty updates were acknowledged, since a server gave a command 15 s. A commit of many keys now has a minute more. A repeat that has waited behind its first copy stops at its next charge. All twenty then committed.

## Cost

Work under 256 KiB still takes no lock of the heap, and an empty queue costs a larger claim one test. A reader allocates one room more. The main job and lookups have not been timed by turns.
A reader that is dropped before its end without `close` keeps its claim until it is collected. The four callers that stop early close theirs.

## What remains

- **Messages between nodes** now have [two accounts](../bugs/messages-were-in-no-account.md). The replies that a node receives have none of their own.
- **Thread stacks** are in no account, though [they no longer grow with the tables](what-a-table-costs-a-server.md). Nor are what a sort reads ahead, a run's encoder, or the pieces that travel inside tasks.
- **A task that exhausts a heap** now [fails its index](../bugs/a-task-that-could-not-fit-ended-workers-for-ever.md), but not on a node of both roles.
- **An update keeps its memory while it waits for a deletion.** If it leads, other large commits get 503 after 30 s.
- **Work holds a turn while it waits for the store.** A store that hangs therefore holds up the large work of other stores, as it did before.
- **Rows that a reader has returned** are its caller's to count. `ParquetReader.fetch` with no room counts them only until it returns.
- **Requests still claim estimates** in `SEARCHES` and `LARGE_READS`, beside the real bytes in `PAGES`. They serve as the limit on large reads at once.
- **A read that finds no room as it arrives** still gets 503 after half a second. Its other waits share [one deadline](one-deadline-for-a-request.md).
- **[The audit](the-audit-of-limits.md)** lists the routes and tasks that it does not reach yet.
- **`ReadRoom`** now serves commits too, and should be called `Room`.
