# Reads that no clock can guard

Outside tests of our own caveats left these cases after [the fixes of the panel](a-panel-outlived-its-end.md) and [of dropped tables](one-instant-named-two-tables.md). None is fixed. Each has a twin that the node cannot tell from it, and that needs another result.

| Case | Its twin | Why they need different results |
| --- | --- | --- |
| A server is suspended with both clocks for 10 s, and the source commits. Then a read allows a lag of 3 s (`caveats/25`). | There was no suspension. | The first must ask the source. The second is promised an answer with no request, also while the source is away. |
| All the panel's machines are suspended so, and another server takes over and commits. | There was no suspension. | The first must ask the store. The second must make no request. |
| The same, as the other server sees it. | The panel's machines are dead. | In the first it must not commit. In the second it must, within 3 s. |
| A panel's record is lost with its witness. A running server that never saw it can reach none of its members, and takes over. | There was no such panel, and those nodes are dead. | The first must wait 1.5 s after its fence. That would leave the second 0.25 s of its 3 s for all its requests. |
| A server is cut off from the store and from a new server, which drops a table. A read names an instant that the first server knows. | The store is away, and there is no other server. | The first should give `not_found`. The second is promised its rows. |

In the first two, all that the node can read without a request is the same: its memory, its clocks and its peers'. So a fix exists only at the price of a request for every read, which would end `max_lag_ms` and the panel. The fourth has a fix at the price of the time of a failover with no panel. We have tried neither.

So the first, second and last are conflicts between promises, whatever a request costs. The node's inputs are equal in a case and its twin, so it acts alike in both. If it answers, it is wrong in the case. If it asks first, it breaks the twin's promise: `max_lag_ms` and known instants are answered while the source or the store is away, and a healthy cluster's cached lookup makes no request. The second could be ended by giving up that budget, and the fourth has no such proof.

In the last, the rows are the true ones of that instant, since no later table of the name has it.
