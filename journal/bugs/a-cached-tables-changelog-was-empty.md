# The changelog of a table in Spark's cache was empty

**Found by** `caveats/23`.

**The cause.** [The cookie that announced a changelog](a-changelog-that-ended-before-the-cut-was-empty.md) helps only if a load follows. Spark loads nothing if it has the table in its cache.

**The options.** Barriers for all commits in every load cost about 7 MB a load on the customer's table, by arithmetic. Refusing every changelog without `warehouse=streams` breaks the short ones that are right today.

**The fix.** Spark's request for the table `changes` always comes. It is refused if the table has more snapshots than that client's loads have barriers, which is 1,000, and none with `warehouse=writers`. The 100 listed snapshots are slack for commits between that request and the load.
With `warehouse=streams` each load has a barrier for every retained commit that it does not list. The cookie is gone. `warehouse=plain` now gets the 1,000 barriers too.

**The cost.** A load with `warehouse=streams` grows by about 300 bytes for each commit beyond the 10,000 listed ones, or beyond 100 on a keyed table.

**What stays.** A changelog with no start whose end has expired is empty, as on any Iceberg table. [A barrier before all time](a-changelog-before-the-cut-was-empty.md) would only move that to the windows with a start.

**The test** is `IcebergCatalogTest.aLongChangelogNeedsALoadWithABarrierAsOldAsTheFirstCommit`.
