# Reads that no clock can guard

**Since 0.6.0 [a default read asks the store](../decisions/a-default-read-rests-on-no-clock.md)**, which ends all but the first case. The panel's three remain under `--trust-clocks`. What follows describes 0.5.0.

Outside tests of our own caveats left these cases after [the fixes of the panel](a-panel-outlived-its-end.md) and [of dropped tables](one-instant-named-two-tables.md). None is fixed. Each has a twin that the node cannot tell from it, and that needs another result.

| Case | Its twin | Why they need different results |
| --- | --- | --- |
| A server is suspended with both clocks for 10 s, and the source commits. Then a read allows a lag of 3 s (`caveats/25`). | There was no suspension. | The first must ask the source. The second is promised an answer with no request, also while the source is away. |
| All the panel's machines are suspended so, and another server takes over and commits. | There was no suspension. | The first must ask the store. The second must make no request. |
| The same, as the other server sees it. | The panel's machines are dead. | In the first it must not commit. In the second it must, within 3 s. |
| A panel's record is lost with its witness. A running server that never saw it can reach none of its members, and takes over. | There was no such panel, and those nodes are dead. | The first must wait 1.5 s after its fence. That would leave the second 0.25 s of its 3 s for all its requests. |
| A server is cut off from the store and from a new server, which drops a table. A read names an instant that the first server knows. | The store is away, and there is no other server. | The first should give `not_found`. The second is promised its rows. |

In the first two, all that the node can read without a request is the same: its memory, its clocks and its peers'. So a fix exists only at the price of a request for every read, which would end `max_lag_ms` and the panel. The fourth has a fix at the price of the time of a failover with no panel. Both were [tried, and taken back](#what-was-tried).

So the first, second and last are conflicts between promises, whatever a request costs. The node's inputs are equal in a case and its twin, so it acts alike in both. If it answers, it is wrong in the case. If it asks first, it breaks the twin's promise: `max_lag_ms` and known instants are answered while the source or the store is away, and a healthy cluster's cached lookup makes no request. The second could be ended by giving up that budget, and the fourth has no such proof.

In the last, the rows are the true ones of that instant, since no later table of the name has it.

## What was tried

**The suspended panel.** With the panel vouching for no fresh read, `caveats/71` gave no stale answer in 50 reads. That takes four lines out of `LogEnd.isVouchedFor`. But every fresh read on S3 then takes two round trips to the store, and all six cases of `PanelTest` that count a lookup's requests failed. So a fix exists, and it ends the promise that such a read asks the panel and not the store. The table shows that none keeps both.

**The lost record.** After each fence, a server told every other server, and waited 1.5 s unless all had answered. A failover always has one that does not. Six scripted cases of a failover's time then failed, in `StalledPutTest` and `CutOffSequencerTest`. The stale read itself has not been reproduced, so we did not see that this ends it. A script froze a cut-off server while the others seated a panel, and deleted the records at its takeover. In three runs it had found and dissolved the panel on waking, before that, and no read was stale.

One design might keep both, and was not built. A panel would vouch only once its record had stood for some seconds, and a server would look for a new record more often than that. No panel could then begin to vouch and be lost between two looks. But every server would poll the store, also while idle, and each change of the panel would send reads to the store for those seconds.

**The dropped table** was not tried, since each of the three ways out breaks a promise.

| Way out | The promise that it breaks |
| --- | --- |
| The old server refuses once it has not seen the store for a while. | Reads of known instants go on while the store is away. |
| The drop waits until the old server has heard of it. | A node may never come back. |
| The drop waits for the old server's lease. | A lease must end, so this is the first way again. |

Nothing else can reach a server that is cut off from both the store and its peers.
