# `verify` read one prefix at a time, and the store's 503 set workers aside

**Found by** [the job at full size](../runs/the-job-at-full-size.md). `verify` of the followed table failed after six minutes with the store's `SlowDown`. No answer was wrong.

**Cause.** The comparison with the source, and the surveys of the data, gave their tasks out in the order of the files. Neighbouring files share a day's prefix, so all tasks met that prefix's limit, and five prefixes were idle.
Reads that had waited 30 s failed their task. Another worker then did it, so the board blamed the first, and set it aside for up to 160 s.

**Fix.** Both now take their tasks by turns from as many stretches of the files as run at once (`Groups.mapInterleaved`), as a take-in reads its footers. A throttled request no longer counts against a worker.
The reply to a HEAD has no error code, so its 503 counts as throttling while the store answers other reads.

A store that answers a worker nothing but errors still sets it aside, if another worker gets through. That is how a broken proxy on one machine looks.

**Tests.** `GroupsTest`, `OddWorkerTest.aWorkerIsNotBlamedForAStoreThatAsksForFewerRequests` and `S3ThrottledReadsTest.aRefusedHeadCountsAsThrottlingWhileOthersGetThrough`.
