# Cache keys name their origin

## The problem

Two tables registered one file, and had hash indexes with the same id on different columns. While the file was debt, the
second table's lookup found no row and its scan found one. The file's hashes were cached under its path and the index's id,
and neither identifies anything: ids are counted by each table, and a user can put another file at a path.

## The audit

| Cache | Key before | Finding |
| --- | --- | --- |
| Hashes of a file in debt | Path, index id | **Missing rows.** Now the file as committed, and the columns. |
| Parquet dictionaries and page indexes | Path, footer checksum, offset | **Wrong values** from a new file at an old path. The same values in another order can give the same footer, as `ReplacedFileTest` shows with parquet-java. Now the file as committed, with its ETag. |
| Parquet footers | Path, size, checksum | The value was right, but concurrent loads are shared, so a table with the old ETag could pass its failure to one with the new. Same key as above. |
| The Iceberg catalog's reader | Table name | The state and the reader were found by name one after the other, so a drop between them could join two tables. Now by id. |
| Run blocks and directories, vectors, key sets, a job's tail, kept pieces, entries and hashes | Slices of our own objects | Right: those names hold the table's id and are never reused. |
| Run filters, tailed runs, Iceberg manifests | Table id and its own numbers | Right |
| The disk cache and its peers | Extent and ETag | Right |
| The Java client | Table name, for the sequencer's address | Only a hint. Parts carry their table's id. |
| Commit latencies of the status page | Table name | A table that is made again shows the old one's last ten minutes. No answer depends on it, and it was left. |

## Options

| Option | Verdict |
| --- | --- |
| A cache for each table | Stops sharing between tables, but not a file that is repaired within one, and workers serve all tables. It also splits one budget a thousand ways. |
| Keys that load their own value, and so can capture nothing | The only complete guard. But several loads use bytes that were fetched together with others. |
| Every key must name an `Origin` | Chosen. A path or a number alone no longer compiles. It does not catch a key that leaves out how the file was read, so the simulation has a mutation for that. |

## Why the simulation could not see it

It had one table, made once, and every file had a fresh name. So a path and an index id did identify a value there. Now 15% of the
seeds have neighbours: tables that begin alike so that their ids meet, share files, and are dropped and made again. The
oracles' readers share one cache, as a node's do, and look up each file at the instant that it becomes debt. Seeds 2 and 4 caught the two
mutations. The dictionary fault stays out of reach, since files of a few rows are read whole.
