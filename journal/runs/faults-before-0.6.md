# The promises under faults, before 0.6.0

A tester who wrote none of the code recorded clients under faults, and judged the records with a checker that shares nothing with the history check. The closing runs were on **87128ad1f**.
No acknowledged commit was lost, and no read gave a wrong row or a stale one. Five nodes, MinIO and the clients shared four cores, which they often saturated. So the loads are small, and no time here says anything about a promise.

## The checker

It extends [the earlier one](faults-with-queries-updates-and-backups.md), and is not in the repository. That one knew four columns of text, never asked for a page twice, tried only finished backups, and never stopped MinIO. This one adds:

- Indexes and queries on words, trigrams, a map's value and a variant's field, and queries that may not scan.
- `alter` of the retention, and renames of an Iceberg source, whose old name another table sometimes takes.
- A first import with duplicate keys, where each update's refusal and each acceptance must have a cause in the model. Deletions by condition run beside updates.
- Old page tokens and old reads, repeated for the same rows in the same order. Verifications run beside cleanup.
- Backups whose server is killed half-way, MinIO paused or killed, and all nodes cut off from the store.
- A load that hides the catalog from the sequencer, lets another server name snapshots, and then expires those before them.

It caught all of 24 doctored records, with a lost row for each kind of index, a stale read, an undone `alter`, a backup that lacks a row, and others. It also caught a build of the product in which an update chose among duplicates.

## The closing runs

They had 14,862 recorded calls and 90 faults, of which 10 were upgrades of a node.

| Store | Load | Calls | Faults | Outcome |
| --- | --- | ---: | ---: | --- |
| Folder | Iceberg, Delta, updates, duplicates, verifications, backups | 4,253 | 12 | Passed |
| Folder | `latest_by`, erasure from three kinds of table, two faults at once | 1,940 | 15 | Passed |
| MinIO | Iceberg, `latest_by`, erasure, backups | 2,192 | 10 | Passed |
| MinIO | Delta, duplicates, erasure from Iceberg | 1,244 | 5 | Passed |
| MinIO | Named snapshots whose past expires. 265 repeated reads were the same. | 1,549 | 4 | Passed |
| MinIO | A rolling upgrade from ef6a044d, with Iceberg, an own table and three that rest | 1,846 | 16 | Its answers were right, but **it ended before level 6**, which the checker reported. A server had restarted 12 s before the end, and the delay was 20 s. All tables had risen 21 s after the end. |
| MinIO | The same with no kills, so that it had time. The resting tables took their first update, index of words and `alter`. | 1,838 | 23 | Passed |
| MinIO | Six builds of 2.9 million rows under upserts, with 95,000 rows compared | | 5 | Passed |

| Promise | Verdict |
| --- | --- |
| A commit is durable and atomic, happens once, and follows real time. A refused one never appears. | Held |
| With `latest_by` an older row never wins. An update loses no other column, and does not choose among duplicates. | Held |
| A fresh read lacks nothing that was acknowledged or shown. | Held |
| Lookups, counts, queries, pages and plans are exact, and have one order. | Held, with every kind of term |
| A followed table shows exactly one snapshot, through compaction, rollback, expiry and renames. | Held |
| An instant stays for the retention that is in force, and no late copy undoes an `alter`. | Held |
| A build ends, never fails, never goes back and never answers early. | Held |
| A node may come back with an old or empty disk. | Held |
| A backup has each table whole, and one that is cut short leaves the last usable. | Held for 4 restored copies. Only the earlier runs restored cut ones, 5 in all. |
| An erased row leaves the store, or its holder is named. | Held for 26 people, of whom 24 were first found there. The 2 of a run with backups were gone from the backup too. |
| An upgrade needs no stop, and a resting table rises. | Held, apart from `caveats/97` |
| Locked steps take under a second, and commits resume within 3 s. | Not judged. The longest locked step took 645 ms. |

## Earlier runs, and their finds

Twelve runs from faa75eaed to 0efe67ea9 had 35,185 calls and 154 faults, on both stores and with three upgrades. Two more loads repeated 1,433 reads of named snapshots, and built 30 large indexes.

| Find | Now |
| --- | --- |
| A resting table [refused its first index of words](../bugs/a-resting-table-refused-its-first-index-of-words.md) after an upgrade. | Fixed |
| A query [missed an index that had just become ready](../bugs/a-query-missed-an-index-that-had-just-become-ready.md), and was refused. | Fixed |
| [Two errors hid their remedy](../bugs/two-errors-hid-their-remedy.md). | Fixed |
| A source that was [renamed before the upgrade](../bugs/a-source-renamed-before-the-upgrade-cannot-be-named.md) cannot be named. | Open, `caveats/97`. Later runs renamed only at level 6. |
| During a rename, `verify` can get `invalid` where reads get `not_ready`. | Left. The judge accepts both. |
| On two restored copies, the first verification of a small Delta table took 20 s. | Left, and the cause is unknown |

The tester made those fixes, so nobody else has tried them. Four alarms had other causes:

- Restored copies lacked rows that a deletion under way had taken. The judge now accepts just those deletions, each whole or not at all.
- The large load compared seven columns with four in Iceberg, which spoiled the comparison for 4 of its 30 indexes.
- Another program used up the machine's threads during one upgrade, which ended a node and gave 500s.
- That run also had a level delay of 1 s, and an update was refused for its level. The likely cause is that the servers did not yet agree. The upgrades after it had 20 s.

## The slow `compact` calls

A user's check had seen [44 and 51 s](trying-the-new-features-as-a-user.md). A copy of its set-up, with two nodes on a folder, did not show that: 91 calls under 23 kills took at most 8.1 s.
With five nodes on saturated cores and MinIO, calls took 9 to 21 s while only workers were killed, and up to 88 s among other faults. In a rolling upgrade two took 129 and 153 s.

Of 16 samples of such a call's thread, 6 waited for the background round before it, 9 for a worker's task, and 1 for a record. None was in a timer or a back-off. A call settles, folds and compacts, one after the other, and **begins again when its server or its sequencer is lost**. The two longest spanned two and four such losses.
That would explain the user's two calls, but their records are gone, so it is not proven. Nothing was changed.

## Not checked

- Any promise about time, peak load, and `files_scanned`.
- Power cuts, wrong clocks, `--trust-clocks`, several stores, damaged objects, tokens and limits.
- A folder that is slow or absent. Only MinIO was.
- Spark, Trino, Flink, PyIceberg, and the Java and Python clients. All calls were plain HTTP.
- Variants across an upgrade, added columns in own tables, a marker's expiry, and a restore over the live store.
- Named snapshots whose past expires in Delta, except by chance, and with kills only on de1da3dd6.
- Erased values in the log's encrypted slots, on the nodes' disks, or as trigrams.
