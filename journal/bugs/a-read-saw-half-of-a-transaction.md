# A followed table looked empty in the middle of its source's commit

**Found by** testers, with `tail/02`, `tail/04` and `suspects/08`. A source deleted all rows and loaded them again in one commit of two snapshots. Lookups with a lag, a few fresh ones, and one `at_time` for good gave no row.

**Cause.** The follower records each snapshot of a commit, and large ones in records of their own. Nothing said where a commit ended, so four places took any snapshot for one that the source had shown:

- A read of the latest took the log's last record. After a wait for the follower, that could be of the next run.
- A lookup that avoids much debt went back by one snapshot.
- A lagging read took any later instant as proof that the log had the snapshot which its last look had found. The follower may put an earlier snapshot there.
- Each record moved its own snapshot past a time that a read had noted, which gave one commit two times.

## Options

| Option | Verdict |
| --- | --- |
| Go by the source's log | PyIceberg logs every snapshot of a transaction, so the log does not tell. |
| Record a commit in one record | A step that workers prepare has a record of its own, and a branch may bring thousands. |
| Record only heads | A `snapshot_id` and a time may name the others, and reads ahead of the log count steps. |
| Each server remembers the heads that it has seen, and pins its reads | It needs no new level. But a server cannot tell whether a later record is a head, and `verify` makes no look. |
| **The record says whether its look ended there** | Chosen, at level 7. |

## The fix

`Lineage` marks every turn but a look's last as interim. Each Delta version is a commit, so none of those is. `SourceHeads.latest` is the one place that gives the instant of a read which names none, for lookups, scans, counts, queries and `verify`.
A noted time moves only the first snapshot after a head. That is safe, since a read by time waits for a head after its note. A time that falls on an interim snapshot before a gap is `expired`.
The lookup that avoids debt goes back to a head that its own server has reached within the lag. A source that is put back to an interim snapshot has it recorded again as a head.

**Cost.** One flag for each snapshot. While a large commit is being recorded, a lagging read stays at the head before it, or waits if that is too old. A lookup that avoids debt may be some commits staler than before, within its lag. A table at level 6 [got its fix later](level-6-shows-half-of-a-transaction.md), and keeps the last fault until the upgrade ends.

**Tests.** `SourceTransactionsTest` cuts the recording after each snapshot, with both kinds of log, and reads by every route. `HeavyDebtTest.aLookupWithALagGoesBack…` has the overwrite. The simulation's sources now commit transactions, and its analysts accept only heads. The mutations are `follow-heads`, `follow-one-time` and `follow-debt-head`.

Two older checks had to change. `HeavyDebtTest` expected the lagging lookup to stop at a snapshot that no look had found. It now makes that look, and expects the same rows as before.
The simulated client required a read's instant to reach the last acknowledged record, and now requires the last one before any interim snapshots. It works that out without `SourceHeads`, and a description must still reach the record itself.
