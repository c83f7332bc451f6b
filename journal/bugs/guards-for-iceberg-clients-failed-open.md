# The guards for Iceberg clients failed open

**How it showed.** PyIceberg 0.12 missed rows, used no index and could not read a keyed table of 70,000 rows. PyIceberg 0.11 behind a gateway that drops `X-Client-Version` read `hour=0` as null.

**Cause.** A guard applied only to a caller that named itself as the release with the fault. Every other caller was `STANDARD`, and trusted. 0.12 also asks for plans by another key.

**Fix.** The default is turned round. `UNKNOWN` gets the guards of all libraries, and a later PyIceberg all of PyIceberg's. A known release is spared only what it is known not to need, and `warehouse=plain` spares a client that asks.

Refusing unknown callers would have shut DuckDB and others out of ordinary folders. So the first answer to a doubtful file is now a copy of its live rows from our own writer (`FileCopies`, `Substitutes`), which needs no knowledge of the reader.
The old refusals remain for more than 256 files or 64 MiB, since a load waits for the copies. The same copies closed four other bugs: an upsert beside `hour=0`, a folder `w=NaN`, a stream with `warehouse=manifests`, and the empty scan of an upsert that replaced its own row.

| Option that lost | Why |
| --- | --- |
| Send only the new key | 0.12 then has plans in the protocol's spelling, and misses every row for a date in a path. |
| Give 0.12 the dialect of 0.11 | 0.11 refuses null in a partition and takes empty text for it. 0.12 mended its test for null, so it would take that text for a value. It gets such a file under a spec with no fields. |
| Give a later Java PyIceberg's guards too, and a later PyIceberg Java's | Every large import with a nested column would be refused to the next PyIceberg, and every large `hour=0` to the next Spark, for faults that their code does not have. |
| Spell dates as numbers for an unknown caller, since Java fails loudly on that | It breaks each client that follows the protocol. A date in a path is a doubtful value for such a caller instead. |
| Let every unknown caller plan | No residual filter is known to suit both libraries. PyIceberg goes by the catalog's configuration and Java by the table's, so the first says `server` and the second `client`. |
| Copies with the file's own positions, and its delete files | One copy would serve for good, but it would keep erased rows of an import for good too. A copy's name has its count of dead rows, and it goes once the file's vector has more. |
| Copies in the hour's folder of manifests | An idle table never leaves its last hour, so a purge would not erase them. |

**Polars.** Plans for 0.12 would have broken Polars' filters, which worked there from manifests: PyIceberg drops a plan's bounds, and Polars calls a method on them.

| Option | Result |
| --- | --- |
| Two empty deletion vectors, which make Polars leave the reading to PyIceberg | Not built. Each plan would cost two more reads, Polars would lose its reader, and other users of `plan_files` would meet Puffin files. |
| One more schema, in which each column is a double | Built. Polars loads no bounds for a column that once had such a type. It also refuses a partition's values for it, so identity columns are left out, and a filter on one still fails. |

It rests on a quirk, but it can only fall back to that error.

**Old handles.** PyIceberg's plan names no table id, so a handle of a dropped table read the next one under the old columns. The table's cookie now refuses a session that has not loaded the new table. For one that has, the plan begins with a file of
no rows that only the new name mapping can read. Its filter is `false`, so that `count()` opens it too. Polars' own reader passes that file, so an old handle in such a session is still wrong there.

**Tricks that broke working programs.** Flink's stop was added unseen above 67 million values, and `warehouse=manifests` planned for the same guess. Both now need a value that was found. The append before a compaction has a file of no rows, on which Spark's asynchronous planner no longer hangs.

**A leak that the copies brought.** A purge finds manifests with erased values of paths by the imported files that they name. A copy's entry has the same partition under a path of ours, so its manifest stayed. `ErasureTest.valuesInPaths` caught it, and an outdated copy now counts too.

**What a copy gave up.** With `warehouse=manifests`, a folder `v=-0` used to force a plan, whose filter made `IcebergGenerics` find its rows for `v = 0`. It now reads a copy and tells the two zeros apart, as it does for any row of any table.
Keeping the plan would have kept such a table from Spark's streams. The test had moved to the default catalog, and now also demands that no partition keeps the copy from an engine.

**A wrong guess.** I looked for a manifest that an incremental scan opens and a table scan does not, to fail the scan of one upsert without a copy. Both skip the same ones.

**Tests.** `test_values_in_paths_are_right_whatever_the_client_calls_itself` and its neighbours in `interop/pyiceberg`, `ManifestReadersTest`, `IncrementalReadTest` and `FollowTest.pyIcebergGetsNoNullInAPartitionAndNoValueThatItWouldLose`.
