# A tail for followed tables

This is a design, and nothing of it is built. Its figures are arithmetic, apart from those of 0.5.0.

## The problem

On the customer's table under upserts, a fresh lookup takes 4 s, against 0.3 s on an imported table, and fails when no worker runs. A trace shows why. The read asks the sequencer to catch up, and waits for three or four rounds of `Mirror.advance` at 1.6 s each.
A round reads manifests and footers, finds the deleted rows, stores vectors and writes a record. The read needs only the first of those. No tuning helps: the best patch that was tried left 2.9 s.

## The design

A server that is asked for a snapshot which the log lacks reads the difference itself, and answers from the recorded state plus that **overlay**. Recording and settling follow behind, and no read waits for them.

| Stage | Who | Reads | Makes |
| --- | --- | --- | --- |
| Overlay | Each server that has read the table lately | New manifests, footers, delete files, and the indexed columns of new files | Memory only |
| Record | The sequencer, from its own overlay, about once a second | Nothing more | One record of the new files as debt, and of each snapshot's deleted keys as a tail commit |
| Settle and index | Workers, in rounds of 10 to 30 s, side by side | As for own tables | The delete log, vectors and runs |

So a recorded snapshot looks like an own table's commit, and one pipeline settles both. Recording needs no worker, so the keys are safe in our store before the source can expire their files.

**A row is live** at a snapshot if its file is in it, the recorded deletes do not have it, no later position delete or vector names it, and no later equality delete has its values. Such a delete counts only if its sequence number is above the file's, and its partition is the file's or global.
`Liveness` has the first three. Its tail compares by place in the log, and must instead compare sequence numbers: a source's compaction writes new files with old numbers, which earlier deletes still reach. Such a file starts unsettled back to its number, as `DeleteLog.behind` allows today for a lost one.
The tail has one set of key columns. It needs one for each set that the source deletes by. Settling probes a hash index where one fits, and otherwise scans, as it does for an own table with none.

**New files** get a small sorted run in memory for each index, made by the routine that writers and the backfill use. It is kept by the file's identity, so it also serves while the file is recorded debt, and goes when a stored run covers it. A lookup thus scans no debt twice.

**A lookup** starts its index search at once, beside its question to the catalog and its check of the log. If the catalog has nothing new, that is one round trip. Otherwise it waits for the manifest list, the manifests, the footers and the columns, which is the budget's four.
A server that polls every 100 ms has usually begun those already. The connectors' plans use the same view.

**The follower** becomes `next(state, head, evidence)`, which gives a record or names the evidence that it lacks. The overlay is that same step applied to a state that is never stored, so reads and records cannot differ. A `SourceFormat` has `head`, `changes` and `files`.
What is no plain step forward keeps the durable path, and a fresh read waits for it: a rollback, a change of columns or of binding, a gap, and a difference too large for memory.

## Which instant such a reply has

This is the hard part, and we had first overlooked it. A reply names its instant, and a client may read that instant again on any server, as page tokens do.

| Option | Verdict |
| --- | --- |
| Name the recorded instant beneath the overlay | It gives other rows when it is read again. |
| Name only the snapshot | It breaks programs that follow the manual. |
| The sequencer records just the snapshot's id, while the read loads the overlay | It is simple, and adds no turn. But each fresh read waits for a write, and stops for a failover. Build it first, as the yardstick. |
| **Compute the instant from the source's sequence number** | It needs no write. The state has an anchor, and a snapshot n numbers later has the instant `anchor + n * stride`. Other records take the instants between. |

The last needs three rules, each with a mutation. A snapshot is recorded at exactly its instant. An instant whose snapshot was never recorded is `expired`, and never falls back on the one before.
And before other records use up a stride, the sequencer records that the anchor is closed, looks at the catalog, records what it finds, and only then sets a new anchor. Iceberg's version 1 has no sequence numbers, and so would keep the third option.
One thing is open. A start after an outage skips instants to the clock, which assumes that they never outrun it. A stride times 67 commits a second may.

## Costs

| | Standard ingest, 60,000 rows a second | Twice that |
| --- | --- | --- |
| Requests of each reading server, at seven a commit | 47 a second | 94 |
| Its CPU, at 140 ns a row for each of two indexes and 100 for a deleted key | 0.02 cores | 0.05 |
| Its memory after 30 s, at about 30 bytes a row | 54 MB | 108 MB |
| After five minutes with no worker | 540 MB | 1.1 GB |

Beyond its account the keys spill to disk, as an own table's do, and runs in memory are dropped, so that their files are scanned. A commit of 70 million keys takes the durable path, by workers. Reads that allow a lag stay on the snapshot before it.

**A covered lookup by postcode** does not know its rows' keys, so it must read them to test the tail: a page for each row. Four bytes of the key's hash in each covering entry would leave one false read in 2,400 rows, with 1.8 million keys in the tail. That is a new format, so measure without it first.

**A source's compaction** brings large files, whose indexed columns a fresh read must have. Nine million rows are about 200 MB and three core-seconds, which the server's cores and idle workers can share. Answering from the replaced files would cost nothing, but trusts the writer's word that no row changed, which we trust nowhere else.

## The build

Recording no longer waits for the key's index, so the backlog is only a tail, which settling works off once the backfill has a run to probe. The final check keeps its cut. `applyFirstDeletes`, `unappliedKey`, `lead`, `IndexedDeletes`, `DoubtedDeletes` and their helpers go.
The census stays as it is, since it checks all this by other code.

## Order of work

1. The seam and the pure step, with today's records.
2. Tail commits with sequence numbers and scopes, settled by `Settling`, with a migration for tables that lack their first deletes.
3. Runs in memory for debt, which also helps own tables.
4. The overlay, first with recorded ids and then with computed instants. Time both.
