# Delta's changes believed false bounds

**Found by** a tester, with `iceberg/97`. Delta's `DELETE`, `UPDATE` and `MERGE` choose their files by the log's bounds before they plan a scan, so [the connector was never asked](engines-dropped-an-indexs-rows-by-false-bounds.md). We had guessed that a fix must replace those commands. It need only change what they are given.

| Option | Verdict |
| --- | --- |
| Turn Delta's skipping off in the session | A statement that no index helps would read the whole table. |
| Always hide the conditions on indexed columns | The transaction would have read every file, and so conflict with every other change. |
| **Ask first, and hide the conditions only if a match is left out** | Chosen. Iceberg's deletes by metadata ask the same, so both use `HiddenMatches`. |

`DeltaChanges` wraps each such condition in a `coalesce` of one argument. Delta skips no file by that, and Spark removes it before the scan, so the index still finds the rows. Conditions on partitions stay as they are.

Our first version asked only whether the index had rows in a file that was left out. True bounds of another column do that too, so ordinary statements would have conflicted more. It now runs the query on just those files.

**A second fault.** A second reader of `SqlIndexesTest.falseBounds…` saw that it relies on `require-index` to refuse a statement whose snapshot is not indexed yet. It did not if the bounds had ruled out every file, since nothing was left to scan, and a delete by metadata swallowed the refusal. Both are now refused if an index fits and gives no answer. With that, the test is as strict as before its waits: it repeats only a refused statement.

**Cost.** A change of an indexed Delta table with a condition on its data plans one more query. That was not timed.

**What stays.** The question goes by the conditions on the table alone, so a `MERGE` whose index serves only its join believes the bounds of other columns. A file that is committed between the question and the transaction is judged by its bounds.

**Test.** `SqlIndexesTest.falseBoundsInDeltasLogHideNothingFromAQueryOrAChange`.
