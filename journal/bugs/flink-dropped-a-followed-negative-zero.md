# Flink dropped -0.0 in a followed table

**Found by** an outside test with stock Flink. `x >= 0` missed a row with `-0.0`, as it does in the source's own catalog.

**Cause.** Plans of followed tables had neither [the refusal](flink-dropped-negative-zero.md) nor [the condition that stops Flink](flink-was-taken-for-spark.md).

**Fix.** They have both (`SourceZeros`). The source is planned once more with `x = -0.0`, which its bounds tell from 0, and the column is read from the files that are left. If such a file has deletes, the follower says whether the row is live.
Only a literal that Spark never sends gets the refusal, so that no release of Spark loses an answer. Stock Flink then passed the condition on a table that is partitioned by `x`, because Java folds it away there. Such tables get the refusal as our own do.

**Cost.** Each comparison of a floating-point column with 0 by `=`, `IN` or `>=` prunes twice, and the first reads that column on each server. For Spark that is at most 67 million values, and above it Flink's `0e0` fails even with no `-0.0`. Flink's `x >= 0` waits for all of them.
A deleted `-0.0` counts as live in a snapshot that the follower does not have.

**Tests.** `FollowTest.flinkIsStoppedOnlyWhereItWouldDropALiveNegativeZero` and `aPartitionOfNegativeZeroEqualsZero`. Stock Spark kept its answers with deletes, deletion vectors, a rename and a widened column.
