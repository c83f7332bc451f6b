# What grew faster than the workers

A build on 1,000 workers should be no slower than on 100, with store requests in step with them. Twenty workers had made 760 HEADs in one build, which is two for each ordered pair. The rest was found by reading every periodic
job, and every loop over workers.

## Introductions

Workers that exchange pieces [proved their store to each other](../bugs/a-copy-of-the-store-took-live-work.md), pair by pair.

| Option | Verdict |
| --- | --- |
| No check for pieces, since a merge checks what it reads | A stranger could read index entries |
| One secret in the store | A copy of the store has it too |
| Servers hand out a secret with their tasks | It needs a feature level, and a rule for several servers |
| The keeper answers a knock with its pass, sealed under a server's pass | No store request, but still one more call for each pair |
| **A voucher: a digest of the keeper's address and of a server's pass** | Taken. It costs no request and no call. |

A server has one pass for all who have proved their store to it, so two workers that hold it share a store. That is true of a server of 0.4.0 too. A voucher opens only one worker's pieces, and lapses a minute after its server last took
a call. A refusal leads to the full introduction, which is how workers of 0.4.0 are met. With a server and a worker of 0.4.0 and one new worker, pieces went both ways, 39 and 27 MB, and every answer was right.

| `ManyWorkersTest`: joining, and one build of a table that grows with them | 8 workers | 32 workers |
| --- | --- | --- |
| Calls for introductions, before and after | 48, 32 | 816, 128 |
| The workers' store requests, before and after | 321, 305 | 1,502, 814 |

The rule has no mutation. A stranger gets no task, so in the simulation it never asks for a piece. `VouchersTest` has the strangers.

## Workers times stores

Every node listed each further store's owner every 2 s, and pinged each idle one. **No benchmark showed it**, because those requests are made below the store that counts. By arithmetic, 100 workers and 88 stores made up to 8,800 a second,
or 1.8 million in a job whose own requests are 1.2 million.

A worker now checks a store's owner only before it changes that store, under the same lease of 4 s. That costs a write one more round trip if the lease has lapsed. Its server turns down another main store's bid.
I first left that to servers altogether, which `LoneWorkerTest` caught. So a worker that no server has answered for 2.5 s watches every store again. In the simulation two idle workers on 12 data stores made 1,514 requests a minute, and now make about as many as on two. They still look for retirements every 2 s, since any node may object to one.

A starting worker also ran the probe of put-if-absent: about 210 requests on S3, and a listing that holds the probes of all who start with it. A worker commits nothing, so it now makes four requests.

## On the server

None of these was timed by itself.

| What | Now |
| --- | --- |
| Each new task was offered to every worker, under the board's lock | Only to those that may have room. `TaskBoardTest` counts the offers. |
| Each poll of an idle cluster looked at every worker, to see whether stores need timing | A sum is kept |
| A search for copies of the key index sorted all workers once for each worker | The order is kept until the next review |
| A few tasks went to the workers that came first, which may all share a machine | Each machine's first worker comes before any second one |
| Polls and reports shared 2,048 places with the servers' pings | 8,192 |

The pings that time the stores come from servers alone, and rosters and shared caches are in step with the nodes or the servers.

## Real workers on three cores

The workers had one slot each and shared two processes, with a folder as the store. Each row is one run of several builds of the key index on 20 million rows, with every answer right.

| Workers | Seconds: the cold build; later ones | Store requests of the later ones | MB from peers in those |
| --- | --- | --- | --- |
| 100, before | 18.1; 4.2, 4.7, 4.3, 8.9 | 13,087; 12,559; 13,197; 14,382 | 37, 37, 40, 155 |
| 100 | 22.0; 8.9, 7.4, 8.2 | 7,312; 6,346; 3,417 | 145, 157, 240 |
| 500 | 25.8; 6.8, 5.6, 9.0 | 13,187; 10,776; 2,877 | 87, 93, 236 |

Warm, 500 are no slower than 100. But this table has work for only 76 of them, so that shows what the others cost, and no more. Five hundred took 12,000 threads, and 1,000 were not tried.

**Here the vouchers made most builds slower**, which I had not expected. On cores this crowded, workers miss the 2 s that a peer waits and are then avoided, and probably the introductions made that happen more often. Their pieces then come from the folder, which is
cheaper than a request for 22 KB. With most pieces from peers, old and new take about as long. Reading small slices from a folder directly would win that back, and is not built.

## What is left

- **A merge asks every worker that has a piece.** Requests between workers are ranges times keepers. Up to two billion rows, pieces stop at 512 and ranges at about 128, so more workers add none beyond that. A shuffle in two levels would read and write the index once more.
- **A poll holds a thread** on each server.
- **A probe of a worker's `/health`** has it ping its idle stores.

## A build that lost its slots to nothing

Found by reading, for 30 billion rows. Settling waits for a record-key index that is being built, and compaction takes only settled files. After 2,048 commits, or 306 s of the standard ingest, the small files counted as a backlog.
The build then got a fifth of the slots, and upkeep had nothing to do with the others. A backlog now also needs 512 small files that are settled. `SmallFileBacklogTest` covers it.
