# A worker's start asked every store

**Found by** a tester of large estates (`estate/07`), after a thousand workers had three times failed to start on 97 stores.

**How it showed.** On 32 data stores a start made 499 requests, and 99 were for the main store's one claim. With no server, the worker then made 298 in 10 s.

**Cause.** Every node checked each store's claim and took its tenancy at its start, and each of those read the main store's claim again. A worker that heard no server renewed and pinged every store, so that it could turn down a copy's bid.

**Fix.** A worker that finds the main store's newest home record to have exactly its own addresses leaves the data and upload stores until their first use. The claim is then checked before any request. Before the first change, the newest owner record must name the very main store that the worker saw at its start, and otherwise the whole acquisition runs. The main store's claim is read once.
With no server, a worker looks at two stores every 2 s, in turn. If it turns a bid down, it does so in every store. It never pings an idle store, also not for `/health`.
The script now counts 14 requests, and 30 in 10 s.

| What the checks at the start ensured | Now |
| --- | --- |
| Nothing is read from or written to a store of another cluster or role, or an emptied one | The claim at first use |
| Nothing is changed in a store that a copy has taken | The owner record before the first change, with the mutation `owner-at-first-use` |
| A node that is refused leaves a fresh copy free to move its stores | The first node at an address still checks all, and only then records its home |
| Workers alone turn down a bid, even with their main store away | Kept for a bid for all stores, and for any bid among up to four |
| Credentials that one store denies stop the start | **No longer for such a worker.** Its tasks there fail, and it is set aside. |

**Tests.** `FirstUseTest`, `StartBudgetTest` and `ManyWorkersTest`. They were not run without the fix, though the script was.

**Cost.** A worker's first write to each store takes two more round trips. If a copy bids for only a few of many stores while no server runs, a few workers may miss it. Their leases still keep them from writing beside the winner.

**The budget is exceeded** by the first node, by a worker that knows the main store under another address, and where the main store is a folder. A folder's identity includes its machine's boot, so a worker on another machine has to bid for each store. That takes 6 s, which must not fall into a task.
