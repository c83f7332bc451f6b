# A query believed another writer's bounds

**Found by** a tester, with `field/01`, after a review had seen it in the code. The file came from stock pyarrow 10.0.1, which takes a categorical column's bounds from its first chunk.

**How it showed.** After an import, a query with `scan` gave none of two rows, and both once the column had an index. A plan through `/iceberg` lost them too. On a followed table, the source's manifests removed from a plan the file in which an index had found the row.

**Cause.** Plans and deletions each had their own test of a file. That of deletions had been mended to trust only our writer, and that of plans, which queries later took over, still trusted any footer. A plan also cannot just keep the file: the client then skips the row group by the same footer.

**Fix.** `FileCondition` is the one test, which answers none, some or all. Another writer's bounds count once `ConfirmedBounds` has read the column. A client gets a copy of a file whose bounds proved false, or a refusal if the copies would be too large. On a followed table the manifests remove no file whose matches an index has counted. [The decision](../decisions/confirming-bounds.md) has the options, the cost and what is left.

**Test.** `FalseBoundsTest` has six files, with true bounds, a false greatest value, a false least value, a false count of nulls, and none. It takes 36 filters through queries, Iceberg plans and deletions, with and without indexes, on an imported and a followed table.

`ConfirmedBoundsTest` has a plan of 39 imported files in the simulation, and notices the mutation `plan-unconfirmed-bounds`. The change at first broke the simulation's own planner, which gave the new test ranges that were not sorted. The product's callers sort theirs.
