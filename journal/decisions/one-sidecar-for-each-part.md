# One sidecar for each part

A writer adds record keys and entries for each index to every data file. Customers pay that on every commit, and a
server must be able to commit the part later from a token that passed through untrusted hands.

## What the token holds

| Option | Why not |
| --- | --- |
| The part's description, as JSON | Its locations would be the caller's word: a forged one could make cleanup delete any object. |
| That, signed | Java writers make tokens without a server, so every writer would hold the secret. |
| **Table id, upload name and data size** | Chosen. Both locations follow from the name, and all else is read from the store. |

The size is there so that the footer and the sidecar can be read at the same time. It can't be trusted: a user's value
could hold the bytes of another footer, and a smaller size would point at them. So the sidecar repeats the size, the row
count and the footer's checksum, and the loader compares them.

That ties the two objects together, which at first seemed to force two puts in a row. It doesn't: the size is known when
the file is encoded, before its put ends. The sidecar waits only for that moment.

One object for keys and all indexes makes a write two puts however many indexes there are. The server reads it whole,
which checks every byte before the commit. Reading only a header would make large commits cheaper; that was not built.

## What two indexes add

A part of 9,000 narrow rows, written alternately with no index and with two, to a folder in memory, where the store hides
nothing. Medians of 250, on 32 shared cores at a load of 250 to 300, so only the pairs compare:

| | No index | Two indexes | Added |
| --- | --- | --- | --- |
| Sorting on one thread, the put on another, and the caller waiting for the last batch | 18.5 ms | 21.2 ms | 15% |
| One thread from the last batch to the put | 18.6 ms | 20.2 ms | 9% |

The first guess was that sorting postcodes was too slow. It takes 0.8 ms, about what ending the Parquet file takes beside
it. The rest was threads waiting to be woken. [Operations](../runs/operations-0.1.md) has the present figure.

With 7 writes a second on two cores, the hand-overs cost more again: two indexes added 18%, and 3.5 to 6 ms of a 24 ms write in the ingest
benchmark, which alone broke the promise on the p99. Each batch of rows was still a task of its own, and each section was finished on a further thread.
Now one thread takes the rows through a queue, finishes the sections in turn and puts the sidecar (6d26051). The record keys and their index
share one encoding. In the same throw-away loop two indexes then added 7 to 11%. [Later](what-entries-cost-a-write.md) writers of small parts stopped sorting.

The writer also needs the table's current indexes for each part. A cached list would make stragglers of writers that began
after the plan, and its instant could be one that cleanup has already voided. So it asks every time, and encodes rows while
the answer is on its way; the data file gets its name when the answer comes.
