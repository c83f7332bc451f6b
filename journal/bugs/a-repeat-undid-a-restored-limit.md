# A repeat undid the return to an earlier limit

**Found by** an outside test of recorded histories. A change of a build's limit from 2 to 7 landed, and its reply was lost. An operator put 2 back, and the repeat set 7 again. A server's own repeat and the command's both did so.

**Cause.** Both compared values, and took an unchanged value for one that nobody had touched. Iceberg's table properties had the same mistake.

**Fix.** If the value is not the wanted one, the server searches the log back to the request's arrival for a record about that setting (`RecentRecords`). A client cannot see the log, so its repeats send `Tidemark-First-Seen`.

| Option | Why not |
| --- | --- |
| Store when each setting was last changed | It needs feature level 3, which a new cluster lacks for five minutes. |
| Give up whenever the value is not the wanted one | Every change that meets a failover would fail. |

**Cost.** Such a repeat reads the slots since its first attempt, 32 at a time. If they have been trimmed, it fails though nothing may have overtaken it.

**Tests.** `ServerTest.aRepeatDoesNotUndoTheReturnToAnEarlierSetting`, `RepeatedRequestsTest.aRepeatedLimitIsRefusedOnceTheOldOneWasPutBack` and `FailoverTest.aRepeatedLimitLetsTheServerSeeWhetherTheOldOneWasPutBack`.
