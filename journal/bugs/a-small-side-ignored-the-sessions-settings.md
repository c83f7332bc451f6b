# A small side was read without the session's settings

**Found by** an outside test of Spark (`spark/02`).

**How it showed.** After `cache()` or `explain()` a join gave 20 of its 60 rows.

**The cause.** Those calls plan outside any execution, so the tasks that read the small side had default settings. The join was then pinned to their rows.

**The fix.** `FewRows` passes the settings on itself.

**The cost.** None.

**The test** is `SparkExtensionTest.aSmallSideIsReadUnderTheSessionsSettings`.
