# A changelog that ended before the listed commits was empty

**Found by** an outside test of the manual's caveats (`caveats/23`).

**How it showed.** Spark's changelog with an end and no start gave no rows once over 100 later commits had been made.

**The cause.** Spark reads nothing if no ancestor of the current snapshot is as old as the end.

**The fix.** Each of the 1,000 retained commits before the listed ones gets a barrier at its own time. The read then fails on a name that says to use `warehouse=streams`.

One barrier at the first commit's time looked enough. But Spark also reads nothing if its start and its end lead to the same ancestor, so every span between that barrier and the cut would have turned from an error into no rows. A load does not say which span is meant, so only a barrier for each commit serves all. An hour of the customer's table has 24,000, so **an end before the last 1,100 commits is still empty**, as an end before the retained snapshots is on any Iceberg table.

**The cost.** By arithmetic, up to 300 KB more in a Java client's load of a busy table, unless it has `warehouse=writers`.

**The test** is `IncrementalReadTest.aChangelogThatEndsAtAnUnlistedCommitFailsAndIsNotEmpty`. Its neighbour expected the search for such a time to fail, and now expects the read from there to.

**A changelog does announce itself.** A recording showed that Spark first asks for the table `changes` in the namespace `default.t`, and loads `t` only after the 404. That reply now sets a cookie for ten minutes, under which a load has a barrier for every retained commit. Only such sessions pay, with about 300 bytes for each commit. The test is `IcebergCatalogTest.aSessionThatAsksForAChangelogGetsABarrierAsOldAsTheFirstCommit`.

If Spark has cached the table for another query, it sends that first request and nothing else, as the recording shows, and `caveats/23` now does. A changelog of the latest commits sends the same, and must not be refused. Barriers for all commits in every load would mend it, at about 7 MB for each load and commit of the customer's table. We did not try that.

**Later.** [A refusal](a-cached-tables-changelog-was-empty.md) has replaced the cookie, and ends the cached case.
