# A silent catalog ended a server by its threads

**Found by** a tester, with `estate/03`. Under a limit of 1,024 threads, a server with 170 busy tables exited when their catalog answered nothing for 20 s.

**Cause.** Each table polled on its own timer, and a poll that hung held over six threads. A thread that failed to start then ended the process. Had it lived, `SharedRuns`, `Pings` and their like would have waited for ever for work that they had noted as begun.

**Fix.** Polls and all other recurring rounds start from [bounded queues](../decisions/what-a-table-costs-a-server.md). `ThreadStarts` keeps work for which there is no thread and offers it again, so no caller has anything to undo.
The script's server now peaks at 548 threads, where it reached 1,021 and exited.

**Cost.** A round can wait for other tables' rounds of its kind.

**Tests.** `IdleTablesTest.busyTablesHaveNoThreadsOfTheirOwnWhileTheirCatalogIsSilent`, `RoundQueueTest` and `ThreadStartsTest`. Only the script was run on the old code, and it failed there.
