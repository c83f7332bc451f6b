# A test of engines starved Spark's rewrite

**Found by** a full test run on an overloaded machine. `FollowEnginesTest` failed once, because Spark's `rewrite_data_files` in the source table lost all its tries to commit.

**Cause.** Flink commits every second. Once a try of Spark's takes longer than that, each one finds the table changed. Tidemark has no part in those commits.

**Fix.** The test's catalog gives Spark a turn. After Spark has lost a commit, Flink's commits wait until Spark's next success, for at most a minute. Flink still commits while Spark rewrites and during its first try, and no check, limit or workload has changed. More retries would not have helped, since each is as slow as the last.

**Test.** `FollowEnginesTest` itself. We did not reproduce the failure, so the cause comes from its report and from reading.
A model that did not write the change read it, and found the test as strict. Only the source's writers wait for each other, and no assertion changed.
