# Faults, with queries, updates and backups

A tester who wrote none of the code recorded clients under faults, and judged the records with a checker of its own. No acknowledged commit was lost, and no read gave a wrong row or a stale one.
All nodes, MinIO and the clients shared four cores, which several runs saturated. So the loads are small, and no time here says anything about a promise.

## Finds

| Find | Seen | Now |
| --- | --- | --- |
| A purge of a followed table did not ask its source. It named no holder while an index and a checkpoint had the person. 0.5.0 does the same. | 4 of 19 purges | Fixed, `following/92`. 49 later erasures from followed tables were right. |
| An instant that a fresh read had named expired, with its page token, when the source expired the snapshots before it. | Once in 2,086 reads | Fixed while the sequencer reaches the source, `following/93`. The rest is a known issue. |
| After an upgrade a resting table stayed at level 5, and refused updates and `alter` until something else woke it. | The history check hung on such a table | Fixed, `operator/96` |
| The history check [wanted a snapshot of an empty deletion](../bugs/the-judge-wanted-a-snapshot-of-an-empty-deletion.md). | One run | The judge is mended. |
| It also took the events of two releases for two histories, since one has the field `ignored`. | One run | The judge reads a missing one as 0. |

Two things were seen and left. If only the sequencer cannot reach the catalog, it keeps the table, and reads that need the follower get 503 on every server. And the comparison of a Delta table's versions after an upgrade says that the table "has differed", though it has not.

## The checker

Three servers and two workers run behind proxies. Iceberg's library commits files that pyarrow wrote, behind a REST catalog with delays and ETags. The Delta log is written by hand, with inline and stored deletion vectors.
The sources upsert, delete in every way, compact under later deletes, roll back and expire, and the Iceberg one adds columns. On MinIO they lie there too.

| Promise | How it was judged |
| --- | --- |
| A commit is durable, happens once, and follows real time | Each read of an own table equals a model at its instant, also with `latest_by` and updates. |
| A fresh read lacks nothing that was acknowledged or shown | By the times of all calls, less any `max_lag_ms` |
| A followed table shows exactly one snapshot | Scans, lookups, counts, queries with orders and groups, their pages, and plans of positions |
| An instant stays, on any server | It may expire only with the retention, or with the source's own snapshot. |
| Builds end, never fail, never go back and never answer early | Indexes are built, verified and dropped throughout. |
| An erased row is gone, or its holder is named | The table's objects are searched, plainly and in Zstandard frames. Each person was first found there. |
| A backup has each table whole, with what was acknowledged before it | A node starts on four copies from each run, and its rows are judged as reads. |

Nodes are killed, stopped, frozen, made to stutter, and restarted with old or empty disks. Their links to peers, the store and the catalog hold, reset, delay, lose replies or give false errors.
Nine doctored records, with a lost or doubled row, a stale read, a false `expired` or a lost commit, were all caught. The checker is not in the repository.

## Runs

They had 48,376 calls and 273 faults. Each lasted 80 to 240 s.

| Commit | Store | Load | Calls | Faults | Outcome |
| --- | --- | --- | ---: | ---: | --- |
| b697e1d9 | Folder | Iceberg, Delta, erasure | 1,882 | 10 | The purge |
| b697e1d9 | MinIO | The same | 1,523 | 12 | Passed |
| b697e1d9 | Folder | The same, two faults at once | 4,589 | 45 | The named instant |
| b697e1d9 | MinIO | Iceberg, own, erasure | 3,840 | 13 | The purge |
| ef6a044d to b697e1d9 | MinIO | Iceberg, Delta and own, in a rolling upgrade | 2,842 | 24 | Passed |
| 9f6d0926 | Folder | Iceberg, own, erasure, backups. Queries from here on. | 4,740 | 14 | Passed |
| 802b74d4 | Folder | `latest_by`, updates, erasure, backups | 7,079 | 19 | Passed |
| 802b74d4 | MinIO | `latest_by`, updates, backups | 3,675 | 26 | Passed |
| 3a04022f | Folder | Iceberg, Delta, erasure with `latest_by`, backups | 3,551 | 35 | Passed |
| 3a04022f | Folder | Iceberg and Delta, with twice the rollbacks | 3,068 | 21 | Passed |
| f9ed895d | Folder | Iceberg, Delta, `latest_by`, erasure, backups | 4,011 | 9 | Passed |
| f9ed895d | MinIO | The same, with no erasure | 2,663 | 20 | Passed |
| f9ed895d | Folder | Iceberg, Delta, own, erasure | 4,032 | 16 | Passed |
| 36bbe8ce | Folder | Iceberg, Delta, updates | 881 | 9 | Passed |

A second load built 38 indexes of 2.9 million rows on MinIO, followed and imported, under upserts and 54 faults, at 802b74d4 and f9ed895d. The files had mixed encodings. Counts and a million looked-up rows agreed with the files' own values.

| `bin/check-history --engines` | Calls | Faults | Outcome |
| --- | ---: | ---: | --- |
| 9f6d0926, on a folder | 50,956 | 25 | Only the judge's false report. The indexes served 52 of Spark's queries and 145 plans. |
| 3a04022f, on MinIO, from ef6a044d | 41,914 | 14 | **It did not finish**, for the resting table, so most last scans are missing. Its answers were right. Under overload a locked step took 1.3 s, and commits paused for up to 9.8 s. It was not run again. |

An earlier try of the second ended when the disk was full.

## Outside scripts

211 scripts passed, each once, on b697e1d9, 9f6d0926, 1ff324cf or 3a04022f. They include the 20 of the first four sections that have no port. None showed a bug.
`outside/02` could not set its case up, since listings now go on by `start-after`. A copy that spoils such a request passed.

These were not run: the ports, `load`, `tables/08`, most of `follow`, and the areas that [had run already](outside-scripts-after-the-redesigns.md), namely `caveats`, `lagging`, `lakes`, `leads`, `log`, `seeds`, `services`, `sources` and `stores`.

## Changed tests, judges and promises

These were compared by reading.

| Change | Verdict |
| --- | --- |
| 63405592, cf15823b, a57ad37a, and the floor in `UnrecordedReads` | As strict, or stricter |
| 7f8b723f | The auditor draws no even instant between two snapshots. It still draws each snapshot. |
| `BusyIndexTest`, `PieceExchangeTest`, `SuccessionTest`, `BenchCommandTest` | Each still holds its promise. `BudgetTest` bounds the bytes that the last one no longer does. |
| b739df4e | It made a test wait as the route did, and so hid that the route waited for too little. |
| `CommitBudgetTest` | **Weaker than the design.** It counts from a commit's arrival, and allows a named file six turns through another server on AWS, where the budget is five. |
| `UnrecordedReads.isGone` | **An allowance,** for the rest of the second find |
| The promises | They lacked the one that a build ends, which is now there. The wait of a purge for late puts rests on S3 refusing old signatures, which only the page on releases says. |
| From b697e1d9 to 36bbe8ce | `LiveBackupTest` runs on MinIO only on request. The history check excuses a refusal of `latest_by` for its level at any time. Nothing else asks less. |

## Not tried

- Partitions of packets, power cuts, wrong or stopped clocks, `--trust-clocks`, several stores, kills of MinIO, and peak load.
- Trino and Flink under faults. Only the planning client that Trino shares with Spark was there.
- `alter`, text indexes and SQL's index statements under faults, and updates beside deletions by condition.
- Erased values inside the log's encrypted slots, and on the nodes' disks.
