# Flink was taken for Spark, and dropped -0.0

**Found by** an outside test with stock Flink.

**How it showed.** `x >= 0e0` missed `-0.0` if the query also named a snapshot or tested `x` for null. The option `case-sensitive` also passed the guard.

**Cause.** The [guard](flink-dropped-negative-zero.md) tells the clients apart by their requests, and these look like Spark's or the generic reader's. A refusal would hit those, which are right.

**Fix.** The clients are told apart on their own side. Flink sends each task to its readers as JSON, in which infinity becomes text that no longer binds. So such a plan's filter gets a condition that holds `1e999` and that every row meets (`FlinkStop`), if one of its files has a live `-0.0` in that column.

**Cost.** Spark's first comparison of such a column with 0 has each server read that column of the planned files. Above about 67 million values nothing is read and the condition is always added, so Flink then fails on those forms even with no `-0.0`, and must write `0`.
Flink's error is Iceberg's own, `Invalid value for conversion to type double: "Infinity"`. No other text survives that way.

**Tests.** `FlinkTest.aQueryThatLooksLikeSparksFailsOnlyIfItWouldDropANegativeZero`, which would also notice a release of Iceberg that keeps the number, and `ManifestReadersTest.whatStopsFlinkExcludesNoRowOnAnyPageOfAPlan`.

**What remains.** Flink's deprecated source, with `table.exec.iceberg.use-flip27-source=false`, does not use JSON. It was not run. Followed tables have neither guard (`known-bugs/iceberg/36`). The same two would fit there, once a plan's files are matched with the mirror's, and that was not built.
