# Flink's retries took a failure for no match

**Found by** an outside test of the connectors (`engines/02`).

**How it showed.** Under the hint `lookup_miss`, an outage gave nulls and the job ran on.

**The cause.** Flink 2.1 ignores a future's exception under that hint.

**The fix.** That callback never hears of a failure, so the record gets no answer. The connector interrupts the task, which fails it, and throws the cause at the next key and when it is closed.
We first handed Flink a collection that throws when it is read. Flink reads it inside a future's callback, which swallows the exception, so the job hung, and would have without the hint too. A row that throws would pass for a match in a join that reads none of its columns.

**The cost.** Under the hint, the job's error is an interruption, with the cause among its suppressed ones.

**The test** is `FlinkLookupTest.aJoinThatCannotFindItsRowsFailsAlsoUnderAHintToRetry`.
