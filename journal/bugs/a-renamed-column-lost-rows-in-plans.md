# A renamed column failed or lost rows in plans

A tester of followed tables found that Spark's filter on a column that had been renamed since the last commit failed, or gave no rows if another column had taken the old name. A partition that went from `float` to `double` was refused as ambiguous.

**Cause.** The filter was translated into the schema that the scan reports, which is the snapshot's. But Iceberg binds a filter on the current snapshot to the current schema. A `float` and its `double` counted as two columns.

**Fix.** The current snapshot is always planned in the current schema. The two types count as one for numbers that both hold exactly. Others, such as 0.1, stay in doubt until the next commit, since a request does not say which type it means. It costs nothing.

**Tests.** `FollowTest.aPlanOfANamedSnapshotFindsARenamedColumn` and `aPlanPrunesByAPartitionThatBecameDouble`.

**Open.** Iceberg Java cannot parse a plan that has a NaN partition, so such a plan fails. Leaving the partition out would lose its rows.
