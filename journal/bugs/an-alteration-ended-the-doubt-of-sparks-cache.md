# An alteration ended the doubt of Spark's cache

**Found by** a tester, with `iceberg/85`. Spark cached a table, another writer deleted a row, and Spark ran `ALTER TABLE`. A rewrite of the cached rows then brought the row back with no error. It did so too after a refused `DELETE`, or an `INSERT` that had a key twice.

**Cause.** [The fix](sparks-cache-brought-a-row-back.md) took every commit and every refusal for the end of the cache. But Spark keeps its cache through an alteration, and only one kind of refusal tells the user to refresh the table.

**Fix.** Only an append ends the doubt, or a refusal that has `DeletedKeys.RUN_AGAIN`. Each refusal for an old read has that sentence, so the statement still passes when it is run again.

**Cost.** A plain `INSERT` of a key that was deleted after a query is refused once also if an alteration or another refusal came in between.

**What stays.** A statement that is run again with no `REFRESH TABLE` brings the row back. It makes no scan, and neither does the repeat of a plain `INSERT`, which must pass.

**Test.** `ReadThenAppendTest.sparkKeepsItsCacheThroughAnAlterationOrAnotherRefusal`, and the script, which failed before the fix.
