# Plans of a followed table missed rows

**Found by** outside tests with Spark and PyIceberg: none of 20 UUIDs, no `-0.0`, no rows after a name had passed to another column, null for row lineage, and bytes as hex text.

**Cause.** The server pruned with Iceberg Java, which compares UUIDs as signed numbers and tells the zeros apart. It bound names to one schema, though a request does not say which its client has. A plan cannot carry a file's sequence number. And the guard for PyIceberg covered only tables of our own.

**Fix.** `SourceFilter` translates each name by its field id, and drops a condition whose name has meant several columns. It keeps UUIDs from statistics, and widens conditions on floats to both zeros and to NaN.
Pruning less is not always safe: Spark does not test again what partitions decide. So partitions are still tested by UUIDs and by bytes, and a condition that cannot be tested on them is refused. `MisreadPartitions` guards PyIceberg.

**Row lineage is only partly mended.** The protocol has no field for it. A Java client plans for itself where the server's plan would add nothing: version 3, no index, and no UUID or float. Otherwise a plan that names the column is refused. Leaving all of version 3 to the client would have taken the indexes from it, and brought the fault with UUIDs back.

**Cost.** Without an index, a condition on a UUID reads more files. PyIceberg's plan reads the footers of files whose partition values it would lose.

**Tests.** In `FollowTest`: `aPlanKeepsTheFilesThatIcebergJavaMisjudges`, `aPlanStillPrunesByPartitionsOfUuids`, `aPlanPrunesByPartitionsOfBytes`, `aNameThatHasMeantTwoColumnsNarrowsNoPlan`, `rowLineageIsLeftToTheClientsPlanOrRefused` and `pyIcebergGetsNoNullInAPartitionAndNoValueThatItWouldLose`.
