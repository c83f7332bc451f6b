# Confirming another writer's bounds

**Problem.** False bounds in a footer or a manifest hid rows ([the bug](../bugs/a-query-believed-another-writers-bounds.md)). Nothing but the column's values shows that they are false.

## Options

Only the last was built.

| Option | Cost | Why not |
| --- | --- | --- |
| Believe only our own writer, as deletions do | Every unindexed filter of an imported table reads every file, each time | It gives up pruning for good. An Iceberg client would still skip the row group by the footer. |
| Keep a list of careless writers | None | That was the rule for fastparquet, and pyarrow 10 was not on it. |
| Check every column at the import | All the table's bytes, in an import that reads only footers | It slows the main job for columns that nobody filters on, and does nothing for tables that are already imported. |
| Read a column when its bounds would decide something, and store the finding | That column, once for each file | Chosen. |

The finding is one bit for a file and a field, stored beside the block of footers' bounds and under a name of the same kind. So the old blocks keep their form, 0.6.0 cleans the new objects up, and erasure has no new values to find. The task for workers needs level 7. Below it the server reads alone.

The check is by row group, because that is what clients skip by. A file can have true bounds as a whole and false ones in a group.

## Keeping the cost low

- The planner first uses the bounds that are known, then the indexes, and confirms only if no index has counted the matches. The first draft confirmed before the indexes, which would have made `id = 7 AND day > x` read `day` of the whole table.
- Queries never confirm a file that its bounds admit. Plans for Iceberg clients do, as the client would skip by them.
- Our own files, and columns from paths, cost nothing.
- On a followed table, a query never used bounds, and is unchanged. A plan whose files the manifests and the index agree on does no more work than before, unless it hands out whole files. It then reads their filtered columns once on each server. Where the manifests drop a file of the index, the plan lists the manifests a second time and keeps it. So `postcode = x AND day > y` now copies all the postcode's rows in the partitions that match, where the bounds of `day` used to spare some.
- Each of a plan's two steps starts no read after 5 s.

## The cost, measured

An imported table had 600 files of pyarrow and 60 million rows, in a folder. One server and one worker shared three cores of a busy machine. The query counted a range of an unindexed column that lies in one file. These are two runs.

| Query | Seconds |
| --- | --- |
| The first, on a cold cluster, which reads the footers and confirms 599 files | 2.7 and 2.8 |
| Later ones | 0.04 to 0.06 |
| The first on a new server, from the stored findings | 0.52 and 0.54 |
| The same filter with no pruning, which is what believing only our own writer would cost each time | 1.2 to 1.8 |

The findings take 3 KB. Nothing was timed on S3, on a followed table, or against 0.6.0.

## What is left

In each of these cases a stock client may skip rows by false bounds, as it does on a plain Iceberg table. Tidemark's own queries, lookups and deletions are right in all of them.

- A plan's 5 s have run out before it came to the file. The file is in the plan, but is not copied.
- The filter of a followed table has no index, or has too many matches to count in over 256 files.
- The client reads manifests, and asks for no plan. `FooterBounds` repeats a footer's bounds there for some files, by which that client would skip them anyway.
- The column is of a type whose bounds are not checked, such as a boolean, and the writer is not fastparquet. Floats, decimals and bytes [are checked](../bugs/a-client-skipped-by-false-bounds-of-floats.md).

## Can our manifests help?

We looked again at the clients that read manifests. Ours hold no bounds, apart from those of `FooterBounds`. Spark with `warehouse=manifests` still misses the row (`iceberg/98`), since its Parquet reader skips the row group by the footer. So nothing in a manifest can mend it.
Only a copy of the file can, and a load does not say which columns will be filtered. So every column of every foreign file would have to be read before the first load, which is the third option above. An engine's own scan of a followed table asks us nothing at all.
