# Flink could not read a compacted table

**Found by** a tester of [the fix that keeps nanoseconds](a-compaction-dropped-the-nanoseconds-of-int96.md), with `late/02`. No release had it. Flink read a table with nanoseconds in INT96, and after a compaction failed with `Unsupported type: optional int96`. On 0.6.0 it read the table both times.

**Cause.** The output now keeps that type, also for the rows of other files. Plans gave Java's clients no copy of it, since Spark reads it rightly. But Flink has no reader for INT96, and a purge, which used to be the remedy, now keeps the type too.

**Fix.** Every plan names copies of compacted files with that quirk. Their records tell it, so no file is inspected for this. Imported files are served as before.

**Cost.** Flink's request equals Spark's, so Spark waits for these copies too, and they take room. A bound of 64 MiB would have closed most compacted tables to Flink. Only tables whose imported times really have nanoseconds pay.

**Test.** `ManifestReadersTest.noPlanNamesACompactedFileWithInt96`, which failed without the fix.
