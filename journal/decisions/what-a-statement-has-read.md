# What a statement has read

**The problem.** Two guards need the instant that an engine's statement read: that it brings back no row which was deleted since (`sql/10`), and `tidemark.rebase-appends=false` (`sql/14`). Release 0.6.0 kept only the session's last scan, which any other statement's load or commit ended, and compared no deletes at all.

## The instant

| Option | Why, or why not |
| --- | --- |
| The base of the first attempt, as the tester proposed | Right for Trino, and kept for it. Spark loads the table again just before that attempt, so it shows nothing. |
| The session's last scan | `sql/14` ends it. |
| A scan that never ends | A `SELECT` and two `INSERT`s would fail, since the first `INSERT` came after the scan. |
| The load's instant as the id of its partition spec | Every later load must list that spec, or the commit fails, and instants are too many to list. |
| **Numbered scans, and the last number as the spec's id** | [Release 0.5.0's way](appends-that-rest-on-a-read.md). Chosen. |

So [deleting these marks](declared-upserts.md) went too far. They could not tell an upsert from a `MERGE`, but they do tell when a statement began. `SessionReads` is back without what served only that other aim: the loads of clients that plan for themselves, the detection of Spark, and the minute after a refusal. It replaces `EarlierSpecs`, whose ids and cookies it shares, so a server of 0.6.0 takes its commits. Scans are noted from feature level 7, since a load from 0.6.0 has no mark and would make every earlier scan count.

## The keys

Release 0.5.0 refused a statement if any of its keys was written or deleted since. A declared upsert says that the later commit wins, so only deletes may refuse it now.

- The server takes the hashes of what died since the read (`DeletesSince`). A settled commit cannot tell a replaced row from a deleted one, so `DeletedKeys` looks the matching keys up, and refuses only one that has no row.
- The sequencer compares what came after that check. With the existing comparison, any later write of a key would start a new try, so a rewrite of a busy table would starve. From level 7 it compares only deletes.
- An append that declares no upserts passes the same check, since all its keys may be gone.

## What it costs

- A job whose session has not scanned the table pays nothing, and is never refused.
- Trino shows no scan, and Spark none without cookies. Their statements count as reads unless `warehouse` has `writers`. For Trino that covers the statement's own time, and for such a Spark the whole retention.
- A statement that may have read pays for the keys of the rows that died since, if any commit came. That was not timed.
- A session that scans a busy keyed table gets up to 1,000 empty specs in each load, about 35 KB by arithmetic.
- An `INSERT` through Spark's cached table counts as having made that table's scans. A restore by time travel to a snapshot from within its session is refused once.

**What stays.** Rows that a statement takes from a cache or a checkpoint come with no scan, and a scan's report can be lost if Spark plans for itself. The statement is then a later write like any other.
