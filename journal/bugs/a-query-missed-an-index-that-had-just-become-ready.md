# A query missed an index that had just become ready

**Found by** the outside check, once in some hundred lookups by `contains` during builds. That lookup got `refused`, with the advice to create an index, where `not_ready` was due. No row was wrong.

**Cause.** Such a lookup is a query. The route took its index from the server's newest state, in which it had just become ready, and the query was planned on the earlier state that the read had fixed.

Reading that code showed a second way, with no race. A read with `max_lag_ms` begins again on a fresh state if it lacks an index or a column, but the list of such errors lacked a query's `refused`. So a server that lagged could refuse a query whose index its client had seen ready.

**Fix.** A query is parsed with the state that it reads, and `refused` is on that list. A refused query with a lag now costs one look at the store.

**Test.** `DefaultReadsTest.aQueryThatAllowsALagFindsAnIndexThatHasBecomeReadyMeanwhile` failed before the fix. The race has no test of its own, since the route no longer has two states to mix.
