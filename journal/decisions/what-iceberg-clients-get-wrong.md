# Where the catalog refuses because a client would be silently wrong

Stock clients read our files with their own code, so exactness depends on where their rules differ from ours. Each case below
is one in which nothing would have failed.

| Case | How it was found | What the catalog does |
| --- | --- | --- |
| We match an imported file's columns by name, in any case. Iceberg goes by field id if the file has any, so a file from another table could have two columns swapped. | Reading our own binding rules against the specification | Inspection marks the file. Plans and manifests refuse it, and a purge rewrites it. Checking at plan time would have read every footer. |
| PyIceberg 0.11 reads an identity partition value of 0 as null. | Its source, then a test: `hour=0` came back as `None` | Refuses its plans that use such a column. |
| PyIceberg sends a `timestamptz` with no offset, and wants dates in partitions as numbers. | Tests: 3 files planned for 1, and a type error | Speaks its dialect. |
| Clients write binary values in different ways, Java orders UUIDs as signed numbers, and engines differ on `NOT` with NaN. | Their sources and specifications | No index is used for those. A plan may hold too many files, never too few. |
| A table that dropped a column still has its values in the files. Adding a column after the import would have reused the id, and brought them back. | Design; a Spark test covers it | The schema reserves the old table's ids. |
| An incremental scan takes the files of every `append` and ignores deletes. | Iceberg's source | Commits to keyed tables, and imports with deletes, are `overwrite`. |
| After a 4xx, Spark deletes the data files of its commit. | Iceberg's source | Any failure after the commit, or of unknown outcome, is a 5xx. |
| Older Java releases also delete them after a 503, which the HTTP server gave when overloaded, starting or stopping. 429 is repeated, but ends the same way. | Iceberg's pull requests 13352 and 13619, and the retry rules in 1.12's classes | 500, unless the release is known to repeat after `Retry-After` and to keep its files. |

## Every type through every client

Those cases came from reading. Running a column of each Parquet type at its extremes through Spark, PyIceberg and Iceberg Java,
with each kind of filter (`ExtremesTest`), found more. Each engine's own evaluation on values in memory is the reference.

| Case | What the catalog does |
| --- | --- |
| Spark found **no row for `uuid = x` in our own files**. Iceberg Java compares a row group's bounds as signed numbers. It also lost `-0.0` for `= 0.0`. | Our files have no UUID bounds. For other files, the plan's filter puts such columns inside an identity transform, which the row group filters cannot see through and the evaluator can. Dropping the condition would have suited Spark, but `IcebergGenerics` applies only what the plan sends. |
| Spark reads milliseconds as microseconds. PyIceberg misses a NaN where a row group's bounds are equal. | Marked like the other types that need a purge. |
| PyIceberg takes a path column for null if the filter uses it and the scan does not select it, and leaves decimals as text. | Refuses the plan. Manifests cannot be refused by query, so PyIceberg plans on the server even when it asks for them. |
| `IcebergGenerics` takes the columns of a file with no ids by position. | Refuses the plan. A mark for all clients would have shut Spark out of ordinary folders, and no header tells the two apart. Their defaults for letter case do, so a generic reader that sets `caseInsensitive()` is not caught. |
| An export has no server to refuse anything. | It writes such files again, with path values as real columns. In place it is refused for path columns. |

Errors that a client raises by itself are left alone, such as Spark's on 8-bit unsigned integers: marking those files would
shut out the clients that can read them.

## Which requirements are waived

Every append asserts the branch's old snapshot. Enforcing that is what fails 604 of 800 commits on the JDBC catalog when 200
writers are due together. Waiving it always is wrong for a writer that keeps its offsets in snapshot summaries: the assertion is
its only guard against a twin. Summaries are the one sign of such a writer that reaches the server, so an append with entries of
its own is judged strictly, in the state machine, against the last *commit*. Compaction changes no rows, so it is no conflict.
Spark's streaming entries are an exception: query and epoch become the request id, which gives the same guarantee with no conflicts.

## Clients' files

At first a commit carried a flag that handed its files over, and the state kept a list of expired ones to delete. That left files
that were never committed, with their personal data, on the store for good. Since `486d6ea` there is one rule: a file in the
table's `incoming` folder is garbage when the ledger has it and no state names it. Cleanup puts a file that has waited a day in
the ledger by a record, which makes its commit impossible. The flag and the list went.

## No partitions

Accepting `PARTITIONED BY` would let more of Iceberg's `CatalogTests` run, but compaction joins files whatever their values, so the
layout would silently decay. It is refused. The cost is real for imported tables: without partitions or column statistics, a
filter on a column with no index reads every file's footer in the client. Keeping bounds per file is the next thing to measure;
for 240,000 files they would be a large part of each checkpoint.

## Iceberg's own catalog tests

The `interop` module runs Iceberg's `CatalogTests`. Of 109, **40 pass**, 9 skip
themselves, and 60 cannot pass. Each of those must fail with the message that
[a list](../../interop/src/test/resources/refused-catalog-tests.properties) gives for it.

| Tests | Need |
| --- | --- |
| 23 | Partitions |
| 14 | A commit of data files that don't exist or aren't Parquet |
| 6 | Dropping columns, or replacing a table |
| 5 | Renaming a table |
| 3 | A sort order |
| 3 | Format version 1 or 3 |
| 4 | A slash in a name, a dot in a namespace's, or a location of their own |
| 2 | A stored history of metadata files |
