# A stream from a shared time skipped commits

**Found by** an outside test with stock Spark.

**How it showed.** A stream with `stream-from-timestamp` got 7 of the 24 rows that were committed at or after that time.

**Cause.** Commits that are recorded together share a millisecond, and Iceberg starts at the newest snapshot that has exactly the time asked for.

**Fix.** `SnapshotTimes` serves each snapshot at least a millisecond after its parent. Times only move forward. Moving the earlier ones of a tie back would be steadier as snapshots expire, but a start at the true time would then lose them.
No barrier can help, since a stream that starts at a snapshot reads just what one that passes it does.

The first fix moved the times in the snapshot log too. A second test then found that `TIMESTAMP AS OF` a shared time gave 20 rows where `at_time` gave 34. The log keeps the true times now.
Our test of that showed an older fault: among equal times in the log, Iceberg Java 1.12 takes the first, so it missed the rest of a burst until the next commit. The log now has only the last snapshot of each millisecond.

**Cost.** In a burst, an Iceberg snapshot's own time is a few milliseconds after its time on the timeline. A stream that starts within those milliseconds also gets commits from just before.

**Test.** `IncrementalReadTest`. The outside script looks for two snapshots with one served time, so it can no longer set its case up. The test takes the ties from the timeline instead.
