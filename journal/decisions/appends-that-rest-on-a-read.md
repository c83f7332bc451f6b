# Appends that rest on a read

**Since 0.6.0** only the rules for a branch's requirement remain. [Declared upserts](declared-upserts.md) replaced the comparison of keys since a read, `SessionReads` and `LoadMark`.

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

**Three holes in that.** With real Spark, the `MERGE` still replaced an acknowledged row in two cases, and the code showed a third.

- The table was empty. Iceberg Java scans a table with no snapshot without a plan or a report, so every first load was unguarded. The cookie now says that the client began from such a table, and an engine's append then counts as having read it.
  Counting it for every client would have made PyIceberg's declared writers conflict on each new table.
- A proxy dropped the cookies, so a header chose safety. A commit without the table's cookie now counts as one that may have read at any retained instant. Its requirement holds, and its keys are compared with all retained commits, up to 256 files.
  Holding the requirement at every attempt failed 32 of 192 commits of 12 such appenders. So it is waived from Java's second attempt on, which its manifest list's name shows: by then it has passed over another's file, as in 3.
  Refusing all such commits would have stopped inserts of new keys too. The rule waits for feature level 4, since a load from an older server sets no cookie.
- A client could turn its reports off. The catalog's configuration now overrides that.

**Two statements of one session.** The cookie belonged to a session, so another statement that opened the table or committed to it ended the read of a `MERGE` that still ran.
The requests cannot tell the cases apart: "scan, commit, commit" is that `MERGE` around an `INSERT`, and also a `SELECT` and two `INSERT`s. We tried these on paper.

| Option | Why not |
| --- | --- |
| Keep the read past opens and commits | A job that selects and then writes a key twice would fail at every run. |
| Keep it until a refusal | Of three `MERGE`s of one key, the first commits, the second is refused, and the third replaces the row. |
| Serve a `write.data.path` that names the load, so that a statement's files tell when it began | Users copy properties to new tables, whose files our cleanup would then delete. |
| Put that in the table's location | A folder store would keep three folders for each commit. Spark also takes the location only after its shuffles, from a cached table that the other statement may have refreshed. |
| Tell a `MERGE` by a scan of only the key | Its condition can name any column. |

So the statement's files must say when it began. `javap` of `SparkWrite` showed one thing that is taken at planning and comes back in the commit: the id of the partition spec.
Any engine must take that early, since the spec decides its shuffle. We chose this:

- No scan ever ends. The session's scans are numbered (`SessionReads`), and a load serves the empty spec under an id that holds the last number (`LoadMark`). A commit is compared from the oldest scan after its mark.
- Each scan is the name of a cookie of its own. With one cookie, the reply to a load could overwrite the note of a scan that crossed it. Old scans are joined to later ones, so 5,000 take under 30 cookies.
- A statement can choose its snapshot, and scan it only after another has loaded a later one. Spark 4.1 sends that just as it sends time travel. It counts from the older snapshot, unless that is from before the session, or was refused once.
  A scan of whole rows was first taken for a restore too. But a `MERGE` on `t.id <=> s.id AND coalesce(t.v, '') <> 'gone'` sends the same request, and in real Spark it replaced a row that was committed while it was planned.
  Comparing the written rows with the old ones would not tell them apart either, since a source can deliver an old row again. So a restore of rows that the same session has seen replaced is refused once.
  One order is still unguarded, by reading: two statements choose one snapshot, a third commits, and the first runs to its refusal while the second is still in the optimizer. That looks just like the first one's second try.
- Iceberg Java ignores metadata whose location it has. We nearly missed that: on a quiet table a refused statement would have kept its old mark for good. Such a refresh now gets a location of its own.
- Writers that never scan keep spec 0, since Flink and Kafka Connect commit files in another session than wrote them. Only keyed tables and those that forbid rebasing are marked.

With real Spark, with and without its table cache, four threads of one session ran 40 `MERGE`s of 10 keys, and each key was written once.

With Spark's table cache, an `INSERT` soon after a `SELECT` fails once if another writer has written one of its keys in between.

**Tests.** `ReadThenAppendTest`, `SessionReadsTest`, and `test_a_stale_overwrite_or_upsert_that_found_no_rows_conflicts`.
