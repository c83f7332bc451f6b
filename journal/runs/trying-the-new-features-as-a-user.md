# Trying the new features as a user

Someone who had written none of them tried late events, updates, the connectors' pushdowns, erasure, backups and queries, on real processes, with checkers of their own. The stores were folders, on three cores. The commits were 636071b1, f740b6e2 and f9ed895d.

No run lost a row or gave a wrong answer. The checkers were throwaway scripts, and are not in the repository.

## What did not hold

| Case | Outcome |
| --- | --- |
| A reply in Parquet from a followed Delta table with a map | Its keys were optional, so PyArrow refused it, as in 0.5.0. It is fixed, and `following/94` passes on 376d71c41. |
| Spark compares a column with a scalar subquery that needs a cast, is inside an expression, or is a `max` of a small Iceberg table | It scans, or fails under `require-index`. **It stays**, as `iceberg/96`. |
| `limit_by` with fewer groups than the `limit`, in an index's order | It reads the whole table in that order, as the manual allows. On 2 million rows that took 12.3 s, and 2.6 s with no index, once each. |
| `compact` under ingest while nodes were killed | Two calls took 44 and 51 s on tables of a few thousand rows, retries included. It takes about a second with no kills, and took at most 10 s in a run aimed at it. The cause is unknown. |

## What held

| Area | Tried | Commits |
| --- | --- | --- |
| `latest_by` and updates | Twelve runs of 25 to 70 s, with two nodes and seven writers, and about 3,700 commits in all. Parts in three formats, repeats, updates, the three kinds of delete, named files, imports and PyIceberg's upserts, beside builds and purges. Eight runs had kills or pauses, and one had no `latest_by`. Scans, lookups, a covering index and PyIceberg, also at older instants, were judged by a model that replays the commits by instant. | All three |
| Their edges | Every pair of extreme values in five types, before and after a purge and a restart. Both zeros, other units of time, a value from a path, nested columns, an update from before a new column, and 1.6 million keys in a heap of 256 MiB. | 636071b1, f9ed895d |
| Spark and Trino | 745 random queries against the stock engine, of which 304 read fewer rows. Spark had Iceberg and Delta. They had 14 indexed columns, nulls, ties, deletes, partitions, time travel, joins and windows, and later swapped, widened and re-added columns. Stock Trino rejected eight. | 636071b1, f9ed895d |
| Their edges | 191 chosen queries, with every cased letter of Unicode under `lower` and `upper`, indexes that have a list, metadata columns, branches and incremental reads. | 636071b1 |
| SQL | About 45 queries in each engine under `require-index`, with no silent scan, and 36 statements on indexes, many of them wrong on purpose. | 636071b1, f740b6e2 |
| Erasure | Tables of 1.8 million rows with five or six indexes: own with `latest_by`, imported, and followed Delta. Three rounds each of deletes, and where they apply overwritten values, ignored rows and markers. Every file of the store, the node's folder and the backup was then searched, with Parquet, zstd and gzip decoded. The same search found the values beforehand. One run purged once, and left the next two rounds to the background. | All three |
| Backups | 41 copies, taken under ingest, purges and kills, 21 of them after a call with a deadline of at most 0.5 s. Each was started, and its scan matched the model. In the last ten, older rows were then ignored by rows and markers alike. | f740b6e2 |
| Queries | 720 random ones against DuckDB under ingest, on own and Delta tables, with all the new terms but variants, and with orders, groups and pages. 33 filters in the command, most of them odd. | 636071b1, f9ed895d |
| Python and `alter` | Frames of pandas, Polars and DuckDB. Bad retentions, and a longer one that brought nothing back. | f740b6e2 |

## False alarms

- Older rows seemed to replace newer ones in five restored copies of the first two runs. In the one that was examined, the backup held a deletion by condition that was under way, and the restored cluster finished it between the checker's scan and its write. The third run had no such deletions.
- PyIceberg once named a snapshot from before the last acknowledged commit. A deletion that matches nothing makes no snapshot, which would explain it, and its rows were right for that snapshot.
- Four of Spark's answers differed in a `binary` column, which the shell prints as an object's identity. So those values were not compared in Spark.

## Changed tests

All three are as strict as before.

- `SparkStatements` orders by `-id`, so its limit still keeps a join's keys from the scan. The old form, with a smaller limit, is among the helped cases.
- The command's `ManyFilesTest` only gains commands.
- `ModelSource.witnessFor` gives what `DeltaHead` gives for a file inside the table, and changes no judge.

## Left out

S3, Flink, Java's own writer, variants, a marker's expiry, `alter` of a source, Trino with workers, equality deletes under the pushdowns, and queries and erasure on followed Iceberg tables. The search for erased values finds text, and not hashes or packed numbers.
