# `/health` was well while no commit ended

At 2.5 s a request no commit ended in 70 s, and `/health` gave 200. It failed only for a store that answered nothing, since a slow one that takes every node out of service does harm too.

It now gives 503 once the median of the last five answers of one kind, from the main store, the log store or the only upload store, is 2.5 s. A commit has 15 s for four requests in turn, and for the two of the slot before its own.
That verdict lapses after 30 s with no such answer, since a node that is out of service gets no requests to show an improvement. A log's plain puts and short listings are timed too. Listings had never been, and each commit now waits for one.

My first limit was 2 s, by arithmetic. But with names by term a lone commit of parts took 4.9 s at 1.2 s a request, and still ended at 3 s, after 12.6 s. So the limit is where commits that queue begin to fail, and a lone one may pass above it.

**Tests.** `ClusterHealthTest`, and `stores/99`.
