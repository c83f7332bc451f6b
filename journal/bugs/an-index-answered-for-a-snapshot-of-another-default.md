# An index answered for a snapshot of another default

**Found by** trying public reports about indexes on our own. A table got a column with `DEFAULT 'standard'`, and `CREATE OR REPLACE TABLE ... AS SELECT` then kept the column's id and dropped its default. Trino's time travel gave 1 row of 51 with the plugin, since the index had nulls for the older files.

**Cause.** A column with a default was left out of the table, so the loss of the default looked like a new column. And the plugin looked for a default in the table's present schema, not in the query's.

**Fix.** A default is now [part of the column](../decisions/defaults-belong-to-columns.md), and another default counts as another type: the earlier snapshots expire, and an index on it is built again.

**Other ways to the same fault,** found by asking on each route which schema its client reads by:

| Way | Now |
| --- | --- |
| A rollback makes a snapshot of other columns the latest. The index is right for a plain query, and wrong for time travel to the same id. | Plans through `/iceberg` use an index only if every schema that the client may have gives its default. The Trino plugin goes by the query's schema, as Spark's did. |
| After the next commit that snapshot is an old one, which no change of columns would expire. | Each retained snapshot but the latest is compared once with today's columns. That also mends tables that 0.5.0 took through such a replacement. |
| The present column has a default, and the query's schema has none. | The connectors get no help with a column that has a default. |
| Plans did not look at the verdict that snapshots are outdated, which comes before their expiry. | Both kinds of plans do. |

Expiring at the change of columns alone was the first idea. It passes the report's case, and misses the first two rows.

A read by `snapshot_id` just after an upgrade came before the follower's comparison, and still had the nulls. The table alone cannot show the loss, so below level 6 a server looks at the source before its first read of an earlier snapshot (`LostDefaults`). The table rises only once such snapshots have expired.

**Tests.** `FollowUpgradeTest.aSnapshotWhoseDefaultWasLostUnnoticedIsRefusedBeforeTheFollowerSeesIt` and `FollowTest.aSnapshotOfAnotherDefaultIsNotAnsweredByTodaysIndex`.
