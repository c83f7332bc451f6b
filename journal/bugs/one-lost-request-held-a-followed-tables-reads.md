# One lost request held a followed table's reads after an outage

**Found by** an outside test with nine outages of nodes, store and catalog. Once they had ended, a followed table's lookups got no answer in 8 s. Its logs were not at hand, so I cannot say which of the causes below it met.

**Cause.** All of a table's reads wait for one run of its follower, and a run waits for one request at a time. A request that an outage has swallowed therefore outlasts the outage.

- A look at a REST catalog ended after the socket's 8 s, and at another after 30 s. Behind a proxy that lost all bytes for 1 s or for 9 s, the first read after the outage took 7.2 and 7.3 s.
- Each small task of a follower is alone in its group, so nothing showed it to be slow for 60 s. A worker that hung in a read and went on polling held it for that long, beside an idle one.

Meanwhile the waiting reads held their places and their memory, so other reads got 503.

**Fix.**

- `RepeatedQuestion` asks a silent catalog again after 2 s, or three times the usual time, and takes the first outcome. Each copy begins after the read, so it is as fresh. A catalog has at most 32 copies under way. A client with a small pool is connected again, at most every 10 s. The same two reads then took 1.2 and 1.1 s.
- Such a task gets a copy on another worker after 3 s.
- A read that has waited for 200 ms [leaves its place and memory](a-backlog-had-reads-refused.md) to others.

**What it was not.** The pause after a failed look is at most 2 s. In three runs on MinIO I saw no stale verdict on a store: in the one whose logs I read for it, every server called the store sound within a second.

**What remains.** Those runs had a Delta source that commits twice a second, restores and vacuums, and five nodes on three busy cores. After a pause of 40 s, working off 100 versions took the follower 11 s.
Most of that went to halving its rounds until it found each vacuumed file. In the quietest run, reads were answered again after 5 to 15 s. In the two runs that shared the cores with a compiler, they mostly timed out until the source stopped. I found no hang there, only small tasks that took seconds.

**Cost.** More requests to a catalog that is silent, and at most two more copies of a small task that takes over 3 s.

**Tests.** `SilentCatalogTest` and `OutrunFollowerTest.aRequestThatWasLostInAnOutageHoldsUpNoRead`.
