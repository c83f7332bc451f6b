# A build's progress passed its total, and then fell

**Found by** the history check on a folder, in one of about thirty runs on 00eb43d4, so it could have failed CI. A build showed 1,882 of 1,774 rows done while it merged, and 1,774 once it was ready. Every answer was right.

**Cause.** `rows_done` was the count of sorted rows until the backfill ended, and the plan's count after it. Nothing kept the first below the second.
A purge began just before the plan, and the table had 1,882 stored rows a moment earlier. We did not trace how the other 108 came to be sorted. One guess is the output of that compaction, and another the files that it expired.

**Fix.** `rows_done` and `rows_merged` stop at `rows_total`. Both still fall if durable work is lost below that, so the judge, which is unchanged, would see it.

**Cost.** None.

**Test.** `IndexProgressTest`, which has that run's counts and failed without the fix. It does not stage the purge.
