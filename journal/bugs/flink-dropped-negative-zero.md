# Flink dropped -0.0

An outside test of Iceberg clients found that Flink's `balance >= 0` and `balance = 0` missed a row with `-0.0`, although the server planned.

**Cause.** Flink's connector tests each row with its own copy of the filter, in Iceberg's order. Nothing in a plan reaches that copy.

**Fix.** Such a plan is refused if one of its files has a live `-0.0` in that column (`DroppedZeros`). The message gives a condition that works. Spark is told apart by its literal's type, together with the snapshot that it names or the test for null that it adds.

**Cost.** The first such plan on each server reads that column of its files. Spark before 4.1 may be refused for a comparison under `OR`.

**Test.** `ManifestReadersTest.aPlanLikeFlinksIsRefusedIfItsFilterWouldDropANegativeZero`.

**What is not guarded.** Flink on a followed table, by manifests, or with an earlier snapshot and a literal such as `0e0`. It is as wrong without Tidemark. On a table in a Hadoop catalog with -0.0, 5 and -5, Flink 2.1.1 gave one row for `d >= 0` and none for `d = 0`, and two and one when the condition was not pushed down.
