# Trying to break the redesigns

Someone who had written none of the code after 1954b9bf read its diffs, tried it on real nodes, and compared each changed test with what it replaced. All runs were on a folder store and two cores, with no fault.

## What was found

| What | Now |
| --- | --- |
| An Iceberg equality delete by a floating-point zero or NaN [took rows that Iceberg keeps](../bugs/a-delete-of-one-zero-took-the-other.md). 0.5.0 loses the zero too. | Refused |
| The log's commits e0a1a42e and 0419dd0e undid five earlier ones, with their tests and journal entries. They had been squashed onto a branch that had moved. No test could show it, since the tests went too. It showed as a deleted script that no entry explained. | Applied again, as 4d74fb76 to 83a9cab9, and compared with the originals. A search for files that equal their state before some commit found no other accident. |
| `following/77` threw its first verdict away, even a wrong one. | It judges that one. The script was not run again. |

No wrong answer was traced to the tail or to the overlay.

## What was tried

| Trial | Extent |
| --- | --- |
| Random Iceberg histories, against Iceberg Java's reader | 74 tables and about 4,200 answers, 58 of the tables with the log by terms. Keys of nine kinds, with nulls, empty and long text. Deletes by several sets of columns and by position, in changing partitions. Rewrites that keep sequence numbers, rollbacks, branches, expiry, and renamed and widened columns. Scans, counts, covered lookups, hash indexes on part of a key, plans through `/iceberg`, reads by time and by a reply's instant, and pages across commits. Many reads came straight after the commit, and three runs of four had a second server. |
| Scripted changes under an unsettled tail | `int`, `float` and decimal keys widened, then a rewrite from before that, then a rollback. All agreed. |
| A dropped delete column, and a new one of its name | Iceberg Java's reader fails there. We answered, and only the first rows were checked, by eye. |
| Delta, against Spark | 39 commits: deletes and updates by vectors, 12 restores, a compaction and a purge. 351 answers on two servers, fresh, by instant and by version. |
| A source that upserts, compacts and expires without a pause | 471 snapshots and 4,661 right reads. One read that allowed a lag was `unavailable`. |
| Purges of a followed table | Five tables. Afterwards no file of the store or the node had the deleted key, plainly or in a Zstandard frame. This was before slots were encrypted. |
| Several indexes in one request | Seven bad lists and a clash made none. A repeat made no second, and a late copy did not bring a dropped one back. A bad list left no followed table. |
| `import --accept-missing` | A renamed original, a live one, one that came back, other rows under its name, and a later loss. Each was refused or left out as the manual says. |
| Outside scripts | `following/01` to `09` and `follow/01` to `09`, with the overlay and the numbered log. On f05b88c2: `lakes/01`, `02`, `07`, `09`, `10`, `11`, `record/01`, `02`, `leads/06` and `lagging/01`. All passed. |

The scripts of these trials are not in the repository. The random histories were an outside load script with more kinds of keys and reads.

## The changed tests

These were compared by reading, up to f00dd8c2. Those that are not named here changed only with a name or a signature, or gained checks.

| Test | Verdict |
| --- | --- |
| `StoredTableTest`'s crashed migration | Stricter: each case has one outcome, which is awaited. |
| `FollowTest`'s floats | It no longer compares the order, which is not promised. Each row still counts as often as it comes. |
| `FollowTest`'s touched file | It wants `damaged` where it wanted `not_ready`, with the same advice. The read now meets the file before the follower does. |
| The simulation's `Retentions` and `Oracle` | The same checks, by a map. A server's state must now be at an instant that a record has. |
| `TermHistory`, `Losses`, `Setbacks`, `StoreAudit` | As strict, for both logs. The audit tries every key on every slot. |
| The history check's judge | Stricter: one instant has one snapshot. |
| `FollowedUpsertsTest` and two mutations | [Each property has its successor.](../decisions/a-tail-for-followed-tables.md#what-keeps-each-old-property) That many hits beside a covering index cost no read of data is now checked only without such an index. |
| The two tests and mutations of `LatePuts` | That guard worked only at level 6, where the destroyed key replaces it. |
| `SnapshotInstantsTest` | A passed instant must now give its own snapshot, where it had to be expired. |
| `EarlierDataTest`, `LostDeletesTest` | They follow a changed behaviour, and are as strict. |

These ask less than they did. Each follows a change of the product, so none was put back.

| Test | What it allows now |
| --- | --- |
| `CommitBudgetTest` | Three turns for parts on AWS and four elsewhere, which is the budget. It wanted exactly two, on a store in memory. |
| `BusyIndexTest` | Two or three reads by the loader, where it wanted two. They are all held, so a lookup still waits for none. |
| `PieceExchangeTest` | Two calls to a restarted keeper, where it wanted one. |
| `SuccessionTest` | By terms, a sequencer that writes but misses pings is replaced within 3 s, where it had to stay for 5. The second test releases all held pings each round, where it released one. |
| `BenchCommandTest` | It bounds the bytes that servers read in a take-in, and no longer those of workers. |

## The ported scripts

Each of [the log's ports](../decisions/ported-scripts.md#for-the-logs-names-by-term) was compared with its original. All have the same verdict, and several now assert that their fault was met. Two have a gap:

- `services/07` lets every listing of up to 12 names pass at once. It does not show that so many live names come before the deleted ones, which is what keeps such a listing quick in a versioned bucket.
- `seeds/01` does not assert that the first read showed the commit. If it did not, the script passes with nothing to go back from. Its original did not either.

## Not tried

- S3 or MinIO, a REST catalog, a rolling upgrade, and any fault.
- The connectors for Spark, Flink and Trino, and `follow/10` to `19`.
- A commit of over a million deletes by position, deletes by a struct's field, and a date that becomes a timestamp.
- A commit by a client whose table was dropped and made again. It was only read: the client moves to the new table only if no earlier attempt can have landed, and `SeenByCommitsTest` has both cases.
- No mutation was run, so that the rewritten ones are still caught was not confirmed.
