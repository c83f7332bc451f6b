# `verify` read one prefix at a time, and the store's 503 set workers aside

**Found by** [the job at full size](../runs/the-job-at-full-size.md). `verify` of the followed table failed after six minutes with the store's `SlowDown`. No answer was wrong.

**Cause.** The comparison with the source, and the surveys of the data, gave their tasks out in the order of the files. Neighbouring files share a day's prefix, so all tasks met that prefix's limit, and five prefixes were idle.
Reads that had waited 30 s failed their task. Another worker then did it, so the board blamed the first, and set it aside for up to 160 s.

**Fix.** Both now take their tasks by turns from as many stretches of the files as run at once (`Groups.mapInterleaved`), as a take-in reads its footers. A throttled request no longer counts against a worker.
The reply to a HEAD has no error code, so its 503 counts as throttling while the store answers other reads.

Other faults of a store count against a worker only if few workers have lately met any: one, or an eighth of them. That is how a broken proxy on one machine looks.

**The next try did not end either.** Two verifications and the background check each compared the table with its source, at about 375 ns a row, on workers whose [heaps were full](spare-buffers-filled-the-workers-heaps.md).
The background check now waits for a verification. A task sifts 8 files at once, and not 32, and probes its filter in batches: 90 ns a row on one machine, where it was not timed before.
Both indexes then verified, in 321 and 289 s. The comparison's workers were mostly idle for 100 s of that, so its tasks are now half as large and its last ones are copied sooner. That has not been timed at full size.

**Tests.** `GroupsTest`, `OddWorkerTest.aWorkerIsNotBlamedForAStoreThatAsksForFewerRequests` and `S3ThrottledReadsTest.aRefusedHeadCountsAsThrottlingWhileOthersGetThrough`.
