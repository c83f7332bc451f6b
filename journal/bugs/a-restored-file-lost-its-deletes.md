# A restored file lost its deletes

**Found by** a tester of [the fix for false bounds](engines-dropped-an-indexs-rows-by-false-bounds.md), which brought it in. No release had it.

**How it showed.** A file has false bounds for `depot`, and an equality delete has removed its row 1. Spark's copy-on-write `UPDATE ... WHERE depot = 'YRK' AND id > 4` changed the right row, and brought row 1 back. `DELETE` and `MERGE` did the same. With true bounds, or with no condition on `id`, all was right.

**Cause.** `DoubtedBounds` plans the hidden file by the conditions that it still believes. Iceberg also uses those to skip delete files, here one whose ids end at 1. That is sound for a query, but a rewrite copies the rows that do not match too.

**Fix.** The plan for a rewrite ignores residuals, as Iceberg's own does, and so keeps all of a file's deletes.

**Cost.** Such a rewrite reads the delete files that it would read with true bounds.

**Test.** `SqlIndexesTest.aFileThatFalseBoundsHidIsRewrittenWithoutItsDeletedRows`, which failed before.
