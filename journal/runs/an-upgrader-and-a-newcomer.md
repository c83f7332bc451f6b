# An upgrader and a newcomer

Someone who had written none of the code tried release 0.6.0 as its users will, on real processes. All of them shared three cores, so no time here says anything about a promise. The checkers were throwaway scripts, and are not in the repository.

## What did not hold

| Find | Now |
| --- | --- |
| After an upgrade on S3, [a followed table stayed at level 5](../bugs/a-followed-table-on-s3-stayed-at-level-5.md) for good. | Fixed, `operator/97` |
| [A comment could change the text of a filter](../bugs/a-comment-changed-the-text-of-a-filter.md) in `tidemark query`, which gave a wrong answer. Columns such as `day` were refused. | Fixed |
| After an upgrade, a sound Delta table [was said to have differed](../bugs/an-upgrade-said-that-a-table-had-differed.md). | Fixed |
| [A backup below a file](../bugs/a-backup-below-a-file-was-repeated.md) was tried for 30 s. | Fixed |
| [A stuck follower got advice on builds](../bugs/a-stuck-follower-got-advice-on-builds.md). | Fixed |
| [Shredded keys of a variant that differ only in case](../bugs/variant-keys-that-differ-in-case-stop-a-delta-table.md) stop a Delta table. | **Open**, `following/98` |
| The timeline does not count ignored updates. A read's `columns` cannot name a map's value. PyIceberg cannot read a source's equality deletes. | The manual says so. |

These are left. Each is a clear error, and loses nothing:

- `--order-by` cannot name a column whose name ends in ` desc`, unless a direction follows it.
- A filter needs double quotes around a struct that is named like a unit of time, as in `"day".start`, and its error does not say so.
- `x < 1.5` is refused for a column of integers, and so is a bound beyond the column's type.
- Excel's first line `sep=;` is refused as an unknown column, and UTF-16 needs `--charset` even with a byte-order mark.

## What held

| Area | Tried | Commit |
| --- | --- | --- |
| Programs of 0.5.0 | About 70 commands and HTTP calls from its manual, and its Java example. They ran with the old command on old and new servers, and with the new command. The outputs differed only by new fields, and by the changelog's steps. No option or metric has gone. | faa75eaed |
| A rolling upgrade on MinIO | Two servers and a worker went forward at level 5, back, and forward to level 6, under builds. 0.5.0's Java client wrote, its Python client read, and Iceberg Java and delta-rs changed the sources. 850 commits were each followed by a lookup, and 2,046 lookups were of earlier instants. None failed or was wrong. The old clients then used an index on words and a table with `latest_by`. `bin/test-upgrade --store s3` passed too. | 09cfb8302 |
| Named instants | 26 times the sequencer was frozen, the source committed, a read named the snapshot, and the source expired its past. Then the servers went on or were killed. Both runs began with an upgrade, one on a folder and one on MinIO. 252 reads by instant and 252 by page token gave the same rows in the same order. 158 queries of Spark, with and without its connector, and 18 of PyIceberg were right. | After 47958130d |
| Variants and maps | Spark's Iceberg and Delta tables with 1,600 random documents, odd keys, variants in structs, and deletes. 1,232 filters, and replies in JSON, Arrow and Parquet, which DuckDB also read. None of those files was shredded. On 87128ad1f two of each table's four were: all rows were right, and so were the filters on Iceberg. Those on Delta were cut short by the run's time limit. | faa75eaed |
| Queries and erasure on MinIO | 240 random queries with orders, groups and pages against DuckDB, on an own, an imported and a followed table. After a purge, no version in the versioned store had an erased value. After the next backup, only the backup's old versions did. The nodes' disk caches kept copies of imported and followed files that still existed, and in a later run those of the imported ones went with the first purge after their deletion. | de1da3dd6 |
| `table alter --source` | A renamed source kept its indexes. Another table, a missing one and malformed names were refused. | de1da3dd6 |
| Bad input | 144 filters in SQL against DuckDB, and about 140 wrong or oversized commands, requests and files, with byte-order marks, CRLF, semicolons and formulas. | 09cfb8302 |

In the upgrade, the earlier versions of a busy Delta table were `unavailable` for up to 37 s while they were compared. Fresh reads of followed tables at level 5 waited up to 35 s around the restart of the only worker. That came again on 87128ad1f. A starting server had the same saturated cores then, and workers run at low priority. With no other load, the wait after each of three restarts was at most 3 s.

## SeaweedFS

Version 4.18 ran as one process on loopback, with the commit 3bd3c4fcc. Each of these ran once.

- **The history check** passed with `--seconds 90 --rate 0.5 --servers 2 --workers 1`, and a script named `minio` that started SeaweedFS. It had 27 faults, 18 takeovers, 572 commits and 506 lookups. It is thin evidence: servers took a minute to start on the saturated cores, so most calls got 503, only 40 commits were at level 6, and only 4 reads were of followed tables.
- **`bench build --rows 3000000 --rows-per-commit 900`** built both indexes under 200 writers, with one server and one worker. All 212 checked answers were right. No node was killed, since `demo` cannot do that to a cluster that it did not start.

## On the release's code

These ran once each on 87128ad1f, and found nothing.

- The release archive, and a clone from a `file://` URL, each say 0.6.0, and pass `demo` outside the checkout.
- The rolling upgrade on MinIO, forward only, had 489 commits and 1,263 reads of earlier instants. All four tables reached level 6.
- A folder of 36 files with no page checksums was imported from MinIO. Some had a path's column too, an empty column or a narrower type. Six indexes, built three at a time, were exact, and 60 queries agreed with DuckDB.
- Eight queries with `max_lag_ms` used a column and an index that the other server had just made.
- Four times the sequencer alone lost its catalog, and the source then changed its columns. The other server took the table, and gave the right answer within 1.5 s.

## Left out

Trino, Flink, and a browser. The status page's scripts were only searched for ways to put text in as markup, and have none. The README's and the recipes' commands were left to `ReadmeTest` and `RecipesTest`.
