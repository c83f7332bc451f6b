# A trial took the live stores when only a worker had been upgraded

**Found by** a tester of the operator's tools, who followed the runbook's "upgrade one live node" with a worker. A copy of the main store, started where the original was out of sight, took the upload store and deleted live files.

**Cause.** Only servers looked for bids by themselves. A worker saw one only if it happened to write in those six seconds, and a server of 0.3.0 never does.

**Fix.** Every node looks for bids.

**Cost.** An idle worker lists one small folder of each further store every 2 s. A busy one already did so every 4 s.

**Test.** `LoneWorkerTest`.

**Left.** A cluster in which no node of this release runs cannot turn a bid down.
