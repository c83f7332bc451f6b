# Delta's REPLACE WHERE believes false bounds

**Found by** a tester, with `iceberg/86`. A query found a row through an index, and `INSERT … REPLACE WHERE` with the same condition kept that row beside its replacement. The file's bounds in Delta's log were false. `require-index` did not refuse the statement.

**Cause.** By reading, the connector sees an overwrite, which is none of [the three commands that it corrects](deltas-changes-believed-false-bounds.md). Delta then chooses the files inside its write, as it does with no connector.

**It is open, and no fix has been tried.** The `coalesce` of those commands is unlikely to serve, since Spark must translate an overwrite's condition into a source's filters. The likelier fix is to ask `HiddenMatches`, and refuse the statement if a match is hidden. The writer's option `replaceWhere` was not tested, and would need the same.
