# Flink's deprecated source passed the stop for -0.0

**Found by** `iceberg/39`.

**The cause.** [The stop](flink-was-taken-for-spark.md) was a condition that does not survive JSON, and that source serializes its tasks as Spark does.

**The options.** A refusal would also fail Spark's equal request, which is right. But the two have different Parquet readers, and Flink's has none for INT96.

**The fix.** Such a plan has a file of no rows whose floating-point columns are INT96 (`FlinkStop`). Spark and `IcebergGenerics` pass it. Both of Flink's sources fail, and print the column's name, which holds the advice. The old error said only `Infinity`.

**What stays.** A client of a followed table that may not read our store still gets the condition, which that source passes.

**The test** is `FlinkTest.aQueryThatLooksLikeSparksFailsOnlyIfItWouldDropANegativeZero`.
