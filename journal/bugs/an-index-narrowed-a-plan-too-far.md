# An index narrowed a followed table's plan too far

**Found by** an outside test of clients, in two ways. Both gave the source's rows until the column had an index.

| How it showed | Cause | Fix | Test in `FollowTest` |
| --- | --- | --- | --- |
| PyIceberg's `NOT (w > 5)` lost a NaN. | The plan turned it into `w <= 5` before the index saw it. For Arrow the negation holds of NaN. | The indexes get the filter as it was sent, and narrow nothing by a negation, as on our own tables. | `anIndexNarrowsNoNegation` |
| Spark's `SELECT _deleted` lost a deleted row. | Files whose matches are all dead were left out. | A plan that selects `_deleted` uses no index. Our own tables had the same mistake. | `aPlanThatSelectsDeletedRowsKeepsTheirFiles` |

**Cost.** Those queries read the files that the source's own plan names. On our own tables, a query of `_deleted` gets every file.
