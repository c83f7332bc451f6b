# A stream from a shared time skipped commits

**Found by** an outside test with stock Spark.

**How it showed.** A stream with `stream-from-timestamp` got 7 of the 24 rows that were committed at or after that time.

**Cause.** Commits that are recorded together share a millisecond, and Iceberg starts at the newest snapshot that has exactly the time asked for.

**Fix.** `SnapshotTimes` serves each snapshot at least a millisecond after its parent. Times only move forward. Moving the earlier ones of a tie back would be steadier as snapshots expire, but a start at the true time would then lose them.
No barrier can help, since a stream that starts at a snapshot reads just what one that passes it does.

**Cost.** In a burst, an Iceberg snapshot's time is a few milliseconds after its time on the timeline, and time travel by Iceberg clients goes by the later one.

**Test.** `IncrementalReadTest`. The outside script looks for two snapshots with one served time, so it can no longer set its case up. The test takes the ties from the timeline instead.
