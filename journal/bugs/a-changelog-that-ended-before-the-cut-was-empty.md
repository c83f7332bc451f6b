# A changelog that ended before the listed commits was empty

**Found by** an outside test of the manual's caveats (`caveats/23`).

**How it showed.** Spark's changelog with an end and no start gave no rows once over 100 later commits had been made.

**The cause.** Spark reads nothing if no ancestor of the current snapshot is as old as the end.

**The fix.** Each of the 1,000 retained commits before the listed ones gets a barrier at its own time. The read then fails on a name that says to use `warehouse=streams`.

One barrier at the first commit's time looked enough. But Spark also reads nothing if its start and its end lead to the same ancestor, so every span between that barrier and the cut would have turned from an error into no rows. A load does not say which span is meant, so only a barrier for each commit serves all. An hour of the customer's table has 24,000, so **an end before the last 1,100 commits is still empty**, as an end before the retained snapshots is on any Iceberg table.

**The cost.** By arithmetic, up to 300 KB more in a Java client's load of a busy table, unless it has `warehouse=writers`.

**The test** is `IncrementalReadTest.aChangelogThatEndsAtAnUnlistedCommitFailsAndIsNotEmpty`. Its neighbour expected the search for such a time to fail, and now expects the read from there to.
