# Plans for connectors

Stock Trino read 693 MB for one postcode, and Spark's joins and `MERGE` scanned. `/iceberg` cannot mend that: it has other table
names, plans whole files, and puts its copies of rows in our store. So `POST /v1/plans` serves the planner directly.

## Finding the table

| Option | Cost among 5,000 tables | Verdict |
| --- | --- | --- |
| The connector lists all tables with their identities | Opens each one | No |
| Each server keeps a map, refreshed on a miss | Five listings in turn, 150 ms at 30 ms each (worked out) | A miss is the unhelped query, which has 50 ms |
| An entry under a hash of the identity | One listing, and none for a plan of an open table | Chosen |

An entry is a hint, written after a follow. Missing ones are written in the background after a miss, at most every ten minutes. That
covers earlier releases and crashes with no new record and no feature level.

## Which snapshot

The first guess was that a UUID and a snapshot id are enough. Each of these broke it:

- A copy with rewritten paths has both, and other files. The latest snapshot's manifest list is compared. For earlier ones the state
  keeps none, and a hash in each of half a million snapshots seemed too much, so the location is compared.
- Our locations have links resolved and one spelling of each scheme. An engine that filters its files by them would drop rows. The
  state has a hash of each live file's spelling, so a few candidates are tried against it, and with no match there is no plan.
  A removed file has no hash. It must lie in the table's folder, and the plan says that its paths are not exact.
- A new name mapping changes values with no new snapshot. The first version missed this. A request now gives the mapping, or the
  server looks at the catalog.
- A restored Delta log uses its versions again, so a Delta plan always looks at the log.
- A file that is listed twice can have other deletes in each entry. It gets rows, but no positions.

## Rows and positions

A thousand scattered keys touched 441 of 500 files, so files alone save nothing. Rows come as Parquet in the reply: each engine
reads that by field id already, and Arrow would need shading with native memory. The reply is buffered, so a failure is still "no help".

Medians through the client on 10 million rows in 500 local files. Three nodes and the client shared three cores of a busy machine,
and the runs were for timing only.

| Request | Estimate | Positions | Rows |
| --- | --- | --- | --- |
| A table that is not followed | 3 ms | | |
| A prefix that matches everything | | | 14 ms to say no |
| One postcode, 100 rows | | | 38 ms |
| 1,000 ids, hash index | 33 ms | 134 ms | 148 ms |
| 100,000 ids | 0.48 s | 1.9 s | 2.0 s |

Two gains are left. The index is searched twice, once to count, which is the estimate's time. And positions from a hash index cost as
much as rows, since the lookup fetches each key to confirm it, though a plan may have extra rows.
