# An append replaces rows only if its writer says so

**The problem.** An Iceberg append to a keyed table upserted. But an `INSERT` of some columns, an insert-only `MERGE` and a meant upsert are the same request, so the first wiped values and the second replaced rows that it had not seen.
Release 0.5.0 tried to tell them apart by cookies, partition spec ids, scan reports and notes from our connectors. Six scripts still lost data (`caveats/04`, `91`, `iceberg/71`, `72`, `90`, `92`), and [their entries](../bugs/statements-whose-reads-leave-no-trace.md) prove that no detector can work.
Our wrong guess was that one of two equal requests had to commit. Both can be refused, with an option that says which was meant.

## Who declares

| Option | Why, or why not |
| --- | --- |
| A property of the table | One upserting job would expose everyone else's `MERGE` again. |
| A property of the snapshot | Trino has no way to set one. |
| A header, from the catalog's configuration | A gateway may drop it, and not every client takes headers from there. |
| **A word in `warehouse`**, or equality deletes | Every client has that option, and it comes back as the prefix of each path. The prefix joins the words with `-`, since a comma might be escaped or end a cookie's path. That was not tried. |

## Where the check runs

| Option | Why, or why not |
| --- | --- |
| Under the lock | A scan of the keys would hold every other commit. |
| On the sequencer, before the lock | It needs a new request, which a sequencer of 0.5.0 cannot read, and all appends would load one server. |
| On the server, and commit only if nothing else has | It starves on a busy table, as `iceberg/94` showed. |
| **On the server (`LiveKeys`), and the sequencer compares the later commits (`UnwrittenKeys`)** | The second half exists since level 5, so it works under a sequencer of 0.5.0. |

The server finds that no key is live at some instant at or after a state S. The sequencer refuses the commit if any commit after S, decided or still queued, has the hash of one of its keys. So no key is live at the commit's instant.
A refusal by the sequencer may be for a delete or a chance hash, so the server looks again, up to eight times. Only the server's exact comparison gives the client a 400.
A repeat finds its own keys live. It gets its first answer since every failure first asks for the receipt, and then has the sequencer reject all copies.

With no index the server reads the key columns in the order of file ids. Compaction only moves rows to higher ids, so a scan that cleanup overtakes goes on where it was, and a second try reads only new files.
We did not use the files' bounds, which other writers may get wrong. The search for wiped values gives up at 100 million rows, and this one must not. Instead a table that takes such appends gets `tidemark_key` at a 25th of the usual size.
We first planned it after the commit. But a scan of billions of rows outlasts its client, so there would never be a commit. Now the server asks for it before the scan, and the scan gives way once it is ready.
Lowering that size for all tables would have added a build to those that never need it.

**Keys that come twice** are found by sorting hashes, and then comparing the keys of equal hashes. Rows that the commit deletes by position do not count, which is how Flink orders its own.

## The cost

`CommitBudgetTest` counts 12 round trips in turn for a declared upsert, as before. Reading the keys for duplicates first made it 13, so that runs beside the copy of the file.
An undeclared append takes 15 on a table of one cold file: its own keys, and that file's footer and keys. The hashes of small files stay in the cache. Correctness leaves no way without a read of the table.
On 110 million imported rows with no index, on one busy node with four cores, an append took 1.6 to 2.7 s, and under 0.1 s once the index was ready. One that had to ask for a row's liveness took 9 and 32 s: the scan had run outside the share of CPU that large requests get beside commits, and paid it all back there. It now takes steps, so it is slower on a busy table and stops when its client has gone.
At level 6 the commit says that its keys are new, which spares it the search for wiped values.

## What the deleted guards held

| Property | Now | Test |
| --- | --- | --- |
| A statement replaces no row that came after its read, whatever its session, cache, cookies or reports (`SessionReads`, `LoadMark`, `WritesSince`, `AppendNotes`, Trino's reports) | It replaces no row at all. | `ReadThenAppendTest`, `SparkExtensionTest` |
| Nor a row that is committed between the check and the lock | Unchanged | `UnwrittenKeysTest`, with the mutations `append-rivals` and `append-late-import` |
| An insert of some columns wipes nothing (`AppendNotes`, `PartialInserts`) | It holds for every client, and needs no connector. | `SparkExtensionTest`, `TrinoTest`, `caveats/04` |
| A file that lacks a column wipes nothing | Unchanged, also for a declared upsert | `JavaWriteTest`, `AppendedValuesTest` |
| A `MERGE` that checks its read hears of a commit just after its check | A statement's first attempt always conflicts, as one with no cookies did. | `ReadThenAppendTest` |
| A statement that rewrites rows brings back none that was deleted after its read (`DeletesSince`) | It is refused for the rows that it would replace. If all its keys are gone, or it is a declared upsert, it is a later write like any other. | `AppendedKeysTest` |
| `rebase-appends=false` fails a statement after any commit since its read | It goes by the session's last scan, which another statement's load or commit ends. | `ReadThenAppendTest` |

The last two are weaker than in 0.5.0. In both cases a plain Iceberg catalog commits the append too. Both [were restored later](what-a-statement-has-read.md).

`Fillers` stays, for a table that refuses missing columns. `EarlierSpecs` is all that is left of `LoadMark`: a Flink job that opened an empty keyed table under 0.5.0 names spec 1000001 in its files and checkpoints, and could not commit if the table stopped listing it.
