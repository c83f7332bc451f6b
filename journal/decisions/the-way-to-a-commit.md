# The way to a commit

**The problem.** On a self-hosted store a commit that named a file made 14 requests in turn. Four were the log's. Five were fresh reads by the client and the server, and three stored its keys and showed them stored.
An undeclared Iceberg append took 15 even on AWS. The budget is four turns for parts, three on AWS, and two more for a named file.

**The roofline.** A named file needs its footer, its key column and a slot of two turns: four, or about 135 ms at S3's 30 ms (arithmetic).

## What each change gained

These are turns, counted by `Turns` with no clock. The log's own change is not among them.

| Change | Self-hosted | AWS |
| --- | ---: | ---: |
| The client sends the instant that it remembers | 2 or 3 | 2 |
| The sequencer checks the file against its own term's state | 2 | 2 |
| No claim and no HEAD for a small key set | 2 | 1 |
| Where a fresh read stays, the footer is read beside it | 1 | 1 |
| After a large import, the archive of receipts is read beside the keys | 1 | 1 |

| With a slot of two turns | Self-hosted | AWS or a folder |
| --- | ---: | ---: |
| Parts | 4 | 3 |
| A named file | 5 | 5 |
| The same through a server that is not the sequencer, or from a client that has yet to see the table | 6 | 6 |
| An Iceberg upsert | 9 | 9 |
| An undeclared append, which reads one older file | 10 | 10 |

So the budgets hold, but for the third row on AWS, which misses by one. The aim of one fewer is met only by a named file on a self-hosted store.

## Why the budget is six through another server

That server spends one turn on the footer, beside its fresh read, since it checks the file's columns, units and path. The sequencer then reads the footer again, the keys, puts them, and takes the slot's two turns.
So on AWS such a commit takes six turns where the design allows five, and `CommitBudgetTest` holds it to six. Elsewhere six is the design's number. None of these was built:

| Option | What stands in the way |
| --- | --- |
| Forward the request unchecked, so that only the sequencer reads the footer | The checks belong to the server that took the request, with its allowed places. It is a new request between servers, and a server of 0.5.0 needs the old way beside it. |
| Send the footer with the forwarded commit | A new field in a message, with a limit, since a footer can have megabytes. |
| Tell the sequencer to read the footer early | A new request for every such commit, and a read of a path that nobody has checked yet. |

Correctness does not demand the turn, so this is a miss that we accepted. It costs about 30 ms of 275 (arithmetic), and each way to remove it changes what servers send each other, which we would not do just before a release. The first option is the one to build.

## On the customer's table

`bench customer --files 240 --workers 2 --load ingest --way import` ran on a quiet EPYC machine of 32 cores, on a self-hosted store's path. The two commits ran by turns, three times each, with new seeds, and every answer was right.
The later one, bd2a197e, is a merge off the main line. It has the log by terms and other changes too, so these times are not this work's alone. A run has only 34 to 84 commits during its job.

| During the job, ms: median (range) | 1954b9bf | bd2a197e |
| --- | --- | --- |
| The commit call's p50 | 806 (770 to 818) | 275 (270 to 287) |
| Its p90 | 1,051 (1,039 to 1,068) | 433 (398 to 478) |
| The p50 from when a write was due, with the making and upload of its file | 943 (934 to 943) | 359 (348 to 384) |
| The longest locked step | 324 (241 to 334) | 148 (116 to 148) |

**The call is under 300 ms, and the whole write is not.** The 0.9 s that was published is the whole write. What could still go is a turn for the keys' put and one for the footer, about 60 ms together (arithmetic), at the costs below.
AWS's path was not timed on this table, and `bench rise` was not run.

## The fresh reads

| Guard | Its property | Now kept by |
| --- | --- | --- |
| The client read the table's id | A late copy does not reach the next table of the name | The remembered id. If that is stale, the attempt changes nothing, and the call looks and begins again, unless an attempt's outcome is unknown. `SeenByCommitsTest` |
| The client read the instant | A copy from before a rejection never commits | An earlier instant is only stricter. A repeat, and the call after a failure, still read. `SeenByCommitsTest`, `RejectedRepeatTest` |
| The server read the state | Files are checked against all that was acknowledged | A sequencer knows that, unless it has been deposed. So the commit is bound to its term, and is checked again after a fresh read if that has ended. Mutation `own-term` |
| The same | Nothing is rejected for a stale reason | A check that fails is repeated after a fresh read. Mutation `own-term-rejection` |

I first meant to run the fresh read beside the footer's. That keeps every guard as it is, but costs a listing for each commit, and at 80 ms it outlasts the footer. It is still done where the server is not the sequencer, or is not told what its client saw.

Two things differ for users. If another client's rejection of the same request id came after the remembered instant, a second rejection is reported as an unknown outcome.
And if a proxy repeats an attempt, and the table is dropped and made again between the two copies, the call commits to the new table, where it used to fail.

## The keys

The claim and the HEAD showed that the store had kept the key set, without which no read of the table works. None of the other options was built.

| Option | Turns | Verdict |
| --- | ---: | --- |
| Let the keys ride in the slot | 4 | 9,000 UUIDs are about 250 KB (arithmetic), and the slot has a twin. A server that opens the table replays up to 500 slots, so over 100 MB. Checkpoints and tasks would carry them too. Smaller sets would not help the customer. |
| Check beside the slot, and hold the reply | 5 | A stored slot is in the history, so a failed check could veto nothing. |
| **Put them, and name the file that has the same keys** | 5 | Chosen. A reader that finds them missing, rotten or away reads them from that file. |
| The same, with the put beside the slot | 4 | One crash would leave a commit's deletes in a user's file alone. That is too little slack for 30 ms. |

So an acknowledged put still comes before the record, and only a store that drops it leaves readers to the file. That also keeps reads going when a key set is lost later, where the first read used to fail.
Repair and cleanup look only at the stored object, so they make it again before its file goes. Sets over 1 MiB, and tables below level 6, keep the old check. The mutation is `keys-from-their-file`.

## What does not overlap

- **The footer and the key column.** The last file's layout would be a good guess, but the early read has no ETag to hold on to. It needs one more call in every store, and helps only files of one row group.
- **The check of parts and the slot.** The record is made from what the check reads, and cannot be taken back.
- **The claim and the parts.** Side by side, the read could come from a blank bucket and the claim from the right one, after a single swap.

## An Iceberg append

| Change | Turns gained on AWS |
| --- | ---: |
| The manifests are read beside the fresh read | 2 |
| The copy's footer is known from the original's | 1 |
| No HEAD of the keys | 1 |
| If undeclared: its own keys are read once, and live ones are sought beside the copy | 2 |

What is left is the manifest list, the manifest, the footer, the copy beside the keys, the look at the copy, the sequencer's read of its keys, their put, and the slot.
The copy's reply has its ETag, which would spare the look. But a store that dropped the copy would then get the commit rejected, where today it is repeated.

## The tests

The real client and routes cannot run in simulated time, so three tests make up the user's call. `SeenByCommitsTest` shows that the client sends one request, `CommitRouteTest` that the route waits for nothing before the file's footer, and `CommitBudgetTest` counts the rest on four kinds of store.

## One record of what a store can do

`Capabilities` replaced five methods and two tests of a URI. To time AWS's path, the benchmarks' gateway says in a header of its replies that it imitates AWS. An option or a variable was simpler, but could be left in a user's environment, and would have had to reach every machine's nodes and clients.
