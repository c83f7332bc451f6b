# Engines dropped an index's rows by false bounds

**Found by** a tester, with `suspects/10`. A file of pyarrow 10 has bounds that leave out one of its values. A lookup found that row, and Spark said "index depot: 0 rows".

**Cause.** The server sent the row. Spark's connector kept only rows of the files that Iceberg had planned, because Spark does not test a condition again that partitions have met. But Iceberg also plans by bounds. The same bounds were believed in more places:

| Where | Now |
| --- | --- |
| Spark's files, on Iceberg and in Delta's queries | `SourceScan.restore` looks for a missing file again, by its partition. |
| The scan that a copy-on-write change rewrites, and the deletion vectors that a change merges | They get the restored files too. |
| A `DELETE` that the bounds let Spark do by metadata, with no scan at all | `MetadataDeletes` asks the index, and plans it by rows if a file was left out. |
| Row groups, where the engine reads the matching files | Conditions on the index's columns are not passed to the reader. |
| Trino asked no index if the manifests ruled out every file | It asks. |
| Trino's splits | They are planned again without those conditions, and a `FoundSplit` tells the worker. |

**What else was weighed.** Falling back to the ordinary scan gives the same wrong answer. Keeping every row that the index gives is wrong for a condition on a partition. Doubting all bounds where the engine reads files would make `status = 'lost' AND time > yesterday` read the whole history, so there only the index's columns are doubted. Rows that the server has sent are kept whatever the column.

**Cost.** It was not measured. Spark reads the manifests or Delta's log a second time if a match lies in a file that its plan lacks. A `DELETE` by metadata asks for one plan. An engine that reads a matching file reads all its row groups, also where the bounds were true.

**What is left.** Delta's `DELETE`, `UPDATE` and `MERGE` choose their files by the log's bounds inside the command. With no such file they plan no scan, so the connector is never called, and they fail on a file that they did not choose. `iceberg/97` shows it. That was [fixed later](deltas-changes-believed-false-bounds.md). Iceberg also still drops a whole file whose false bounds say that every row matches, as it does with no connector.

**Tests.** `SqlIndexesTest.falseBoundsHideNothingThatAnIndexHasFound` and `falseBoundsInDeltasLogHideNothingFromAQuery`.

**A failure under overload.** The first test once saw its `MERGE` miss the row, on a machine with seven times as much work as cores. By reading, the snapshot of the statement before it was not indexed within a second, so Spark scanned and believed the bounds, as it does with no connector. The reason was not logged. A wait before each statement was the first remedy, and a second reader found it weaker. The test now runs them under `require-index`, and repeats only one that is refused for an unknown snapshot. That such a scan can miss rows is a known issue, and `require-index` turns it into an error.

**Later: other columns.** Spark's `UPDATE … WHERE id = 3 AND depot = 'YRK'` reads its rows itself, and so believed the bounds of `depot` where the same `SELECT` found the row through an index on `id`. It now believes no bounds if the index gives positions in at most 64 files, which limits what that can cost (`SqlIndexesTest.falseBoundsOfAnotherColumn…`).
Trino stays as it was. Its conditions on a partition's transform are among those that would be doubted, so it would plan from all of a table's manifests.
