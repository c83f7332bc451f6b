# A variant kept a Delta table from its indexes

**Found by** an outside test of Spark (`spark/08`).

**How it showed.** `EXPLAIN` gave a `ClassCastException` as the reason, even for a query that did not read the variant.

**The cause.** Spark turns a variant into a struct of what is read of it, and the extension looked at every column of the table.

**The fix.** It asks only for the columns that the plan reads, and leaves one whose shape differs to Spark.

**The cost.** None.

**The test** is `SparkExtensionTest.aDeltaFieldWithUnknownMetadataIsReadBySpark`.
