# Statements on indexes meant another table, field or index

**Found by** testers, with `user/01` and a remade Delta table, and by hand.

| Case | What happened |
| --- | --- |
| A followed table under its name in `/iceberg` | It had no indexes, `DROP INDEX IF EXISTS` dropped nothing, and `require-index` let it be scanned. |
| A Delta table that was dropped and made again | It had the old table's indexes, and a new one never ended. |
| `` `post code` `` beside `Post Code` and `postcode` | The last was indexed. |
| `Id` or `st.id` beside `id` and `st.ID` | Both were refused. |
| `DROP INDEX IF EXISTS mixedcase` | `MixedCase` stayed, in silence. |

**Cause.** Plans and statements each had a test of whether a follower has the engine's table. Neither knew the location that our catalog serves, and only one compared Delta's id. `EngineTable` matched single words against the names of all depths.

**Fix.** `SourceId.isFollowedBy` is the one test, for Spark and Trino. A follower that differs may only be behind a move or a `REPLACE`, so a statement then looks at its source. Comparing the id alone would have hidden a replaced Delta table until its next read. `EngineTable` resolves a term step by step, and a drop names an index that differs only in case.

Once that table was known, `require-index` would have refused the queries that the catalog itself had planned through an index. A scan of the catalog's copies of rows therefore passes.

**Cost.** One look at the source, only for a follower that differs. An index that is created by the command on a follower whose source is gone still waits with no reason.

**Tests.** `SqlIndexesTest.aFollowedTableIsKnownUnderItsNameInTidemarksCatalog`, `aDeltaTableKeepsItsIndexesIfItIsReplacedAndNotIfItIsMadeAnew` and `EngineTableTest`.
