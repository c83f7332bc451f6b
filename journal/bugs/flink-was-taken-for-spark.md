# Flink was taken for Spark, and dropped -0.0

**Found by** an outside test with stock Flink.

**How it showed.** `x >= 0e0` missed `-0.0` if the query also named a snapshot or tested `x` for null. The option `case-sensitive` also passed the guard.

**Cause.** The [guard](flink-dropped-negative-zero.md) tells the clients apart by their requests, and these look like Spark's or the generic reader's. A refusal would hit those, which are right.

**Fix.** The clients are told apart on their own side. Flink sends each task to its readers as JSON, in which infinity becomes text that no longer binds. So such a plan's filter gets a condition that holds `1e999` and that every row meets (`FlinkStop`), if one of its files has a live `-0.0` in that column.

**Cost.** Spark's first comparison of such a column with 0 has each server read that column of the planned files. Above about 67 million values nothing is read and the condition is always added, so Flink then fails on those forms even with no `-0.0`, and must write `0`.
Flink's error is Iceberg's own, `Invalid value for conversion to type double: "Infinity"`. No other text survives that way.

**Tests.** `FlinkTest.aQueryThatLooksLikeSparksFailsOnlyIfItWouldDropANegativeZero`, which would also notice a release of Iceberg that keeps the number, and `ManifestReadersTest.whatStopsFlinkExcludesNoRowOnAnyPageOfAPlan`.

**What remains.** Followed tables got the guards [later](flink-dropped-a-followed-negative-zero.md). Two cases are open.

Flink's deprecated source, with `table.exec.iceberg.use-flip27-source=false`, sends its tasks by Java's serialization, as Spark does, so it passes the condition and drops the row (`known-bugs/iceberg/39`). Both sources do so if the column is a partition's, since Java then folds the condition away.
A recording proxy showed that Spark's and Flink's requests have the same fields and name the same client. Only `Accept-Encoding` differs, with the libraries that happen to be installed. A refusal would therefore fail Spark's right answers, and a copy with `0.0` in place of `-0.0` would change them.

The error above 67 million values stays too (`known-bugs/iceberg/38`). Spark adds a test for null beside a plain `>=`, so a request without one could be searched in full. But it adds none under `OR`, for a required column or with `spark.sql.constraintPropagation.enabled=false`, and such queries would wait for a read of the whole table. That was not built.

**Later.** The error above 67 million values was [removed](guards-for-iceberg-clients-failed-open.md).

**Later.** The deprecated source [is now stopped too](flinks-deprecated-source-passed-the-stop.md).
