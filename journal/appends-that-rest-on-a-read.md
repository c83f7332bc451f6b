# Appends that rest on a read

**The problem.** The catalog waived the branch requirement of every plain append, so that 200 writers never conflict. But an overwrite, an upsert or a `MERGE` that finds
nothing to replace is sent as a plain append. Two attempts of one PyIceberg job each overwrote an empty day, and the table had its rows twice. PyIceberg's own SQL catalog refuses the second.
On a keyed table it was worse. Spark turns `MERGE ... WHEN NOT MATCHED THEN INSERT` into an append, an append upserts, and so it replaced a row that another writer had committed while it ran.
`tidemark.rebase-appends=false` did not help, because Iceberg Java loads the table again just before it commits, and its request then names the newest snapshot.

**Nothing in such a request shows the read.** We compared what PyIceberg 0.11.1 builds for `append` and for an `overwrite` that matches nothing, by reading: the same operation, summary and requirements.

| Option | Why not |
| --- | --- |
| Honour every requirement, as a plain catalog does | By arithmetic, a commit that takes 300 ms at 6.7 commits a second wins one try in seven, and Java has five tries. |
| Waive it by the header `X-Client-Version` | A gateway can drop or add a header. The snapshot's own `iceberg-version` says which library made it. |
| Waive it for all of Iceberg Java | Java checks a `MERGE` against the table that it has just loaded, and relies on the requirement for what comes after that load. |
| Refuse a reader's append after any other commit | A `SELECT` and then an `INSERT` would fail on every busy table. |
| Compare the keys in the sequencer | It needs a new field in a message, and the lock would still see later commits than the comparison did. |

**What we chose.**

1. The requirement holds unless the commit is Iceberg Java's, which would send the same files again after a conflict, or unless the user has said that the appends are blind.
2. The client carries a cookie for each table (`Handle`), with the instant that it last loaded and the instant that it last planned from. Opening the table or committing ends the read, since each statement opens it.
   A client that plans for itself shows its scan only by its metrics report, so the catalog now takes those. The cookie has the loaded instant and not the scanned snapshot, or restoring rows by time travel could never commit.
3. After a read the requirement holds for Java too, until the client has itself passed over a commit that added a file. Its manifests have no bounds, so any validation would have stopped it there.
4. An engine's append to a keyed table is compared with the keys of the files committed since its read (`WritesSince`), and commits only if no further commit came. The server repeats that with the new commits alone.
   A shared key gets 400, because Java repeats a 409. A program that calls the library is not held to this: it asked for an append, and knows that one upserts.

**Cost.** A writer that does not read pays one report for each commit, which touches no store. One that reads pays the footers and key columns of the commits since. Concurrent PyIceberg appenders need `warehouse=writers`.

**What is left.** Behind a proxy that drops cookies or changes their paths the server sees no read, and Java's appends are blind as before. The same holds when another statement of the same session opens the table in the meantime.
Refusing commits that bring no cookie would stop every Spark writer behind such a proxy. With Spark's table cache, an `INSERT` soon after a `SELECT` fails once if another writer has written one of its keys in between.

**Tests.** `ReadThenAppendTest`, and `test_a_stale_overwrite_or_upsert_that_found_no_rows_conflicts`.
