# Delta's REPLACE WHERE believed false bounds

**Found by** a tester, with `iceberg/86`. A query found a row through an index, and `INSERT … REPLACE WHERE` with the same condition kept that row beside its replacement. The file's bounds in Delta's log were false. `require-index` did not refuse the statement. The option `replaceWhere` did the same.

**Cause.** Inside its write, Delta makes a `DELETE` of the condition, analyzes it and runs it at once. [The fix for Delta's changes](deltas-changes-believed-false-bounds.md) is a rule of the optimizer, and so never saw that one.

**Fix.** `NestedDeletes`, a rule of the analyzer, hands that `DELETE` to `DeltaChanges`. It does so only while a statement runs. A user's own `DELETE` is still corrected at the end of the optimizer, which would remove an earlier `coalesce`.

We had guessed that the `coalesce` could not serve, since Spark must translate an overwrite's condition into a source's filters, and that the statement would have to be refused. But the inner `DELETE` comes after that translation, and every form of the overwrite passes through it.

**Cost.** Such an overwrite of an indexed table plans one more query, inside its transaction. By reading, a `DELETE` that is issued within another execution, as in `foreachBatch`, asks twice. Neither was timed. Under `require-index` the overwrite is refused if an index fits and gives no answer, as a `DELETE` is.

**Test.** `SqlIndexesTest.falseBoundsInDeltasLogHideNothingFromAQueryOrAChange` has the statement and the option, and both kept the row without the fix. One run by hand had the connector's extension before Delta's, and a change data feed. It was right for the statement, `save`, `saveAsTable`, `writeTo(…).overwrite`, `replaceOn` and `replaceUsing`. No test holds that order of extensions.
