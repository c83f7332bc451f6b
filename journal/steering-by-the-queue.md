# Steering by the queue

## The problem

In 0.4.0 the import and both builds of 200 million rows took 36 s under ingest, and the builds alone 8 s with none. Five mechanisms held them back, and the promise on p99 was still not shown.

| Mechanism | What it cost |
| --- | --- |
| A quarter of the slots on the sequencer's machine | 3.1 times on a folder, for no gain that could be seen |
| A limit on requests, steered by the worker's own latencies | S3's random times passed for a queue, so a worker of any size got about 15 requests |
| A ceiling of one request at a store that seemed nearby | [Up to 34 times](one-quick-reply-throttled-for-good.md) |
| A looser limit at every other bucket | It held lakes that no commit touches |
| Pauses, also of remote workers' requests | The share of the time that writes fill |

A followed table's writers got nothing, since all five began with a commit of ours.

The three limits had one cause. A worker reads when it is busy, so its own latencies [cannot tell its load from the store's](isolation.md#a-ceiling-for-nearby-stores), and each patch guessed at the difference.

## What a commit waits for

It waits for a core, for its turn in a store's queue, and for retries after a 503. Each now has one mechanism: low priority with pauses on the sequencer's machine, one limit for each endpoint, and [a pace for each prefix](sharing-a-prefix-with-writers.md).

| Signal of a queue | Verdict |
| --- | --- |
| The commits' own times | [Tried before](steering-the-pace.md). Seven a second are too few, pauses hide the harm from most of them, and a followed table has none. |
| The worker's requests | It is what failed. |
| Pings from each worker | They wait for that worker's cores, network and collector, and their number grows with the cluster. |
| **Pings from the server** | Taken. They go the way of a commit's requests, 50 times a second, and are all alike. |

I had rejected pings once, as more load on a store that is short of room. They are reads of an absent object, and are sent only while workers have tasks and a table has writers.

The server adds up, for each ping, the logarithm of what it may take over what it took. Both get 5 ms added, for the rest of a commit's time, and it may take 12% more than usual. Workers get that running sum with their polls, so a lost reply loses nothing.
Each multiplies its limit by the exponential of the change. The server so needs to know neither how many workers use a store nor how much.

- **What is usual** is measured every 30 s, by 64 pings while workers keep to one request for each lane. That takes under half a second. A least-ever time would stick to one lucky reply, and a moving one would learn the queue.
- **A limit grows only to 1.5 times what is in use.** Otherwise a calm spell would let the next burst through.
- **Who is writing** is read from each open table's snapshots, so a followed table needed no code of its own.
- **Lookups** get the same mechanism with 400 ms added in place of 5, which allows a queue of 50 ms. The [failover check](passing-the-failover-check.md) had needed that limit. It now applies only while that server has lookups.
- **A folder** is not pinged, since only writes queue at a disk. It takes two writes at a time from each worker, and any number of reads.
- **A request that hangs** loses its place after 2 s. With one limit for all tables, one table's silent files would otherwise stop the others.

## In the model

`StoreQueuesTest` runs the real classes on the simulated clock. A commit is five requests in turn. These are the figures of its seed, with the constants that I first wrote down.

| Store | Rise of the p99 | Share of the store's speed, or of the unlimited one |
| --- | ---: | ---: |
| Nearby, 8 cores, no limit | +346% | 99% |
| The same, one worker; four | +12%; +17% | 93%; 89% |
| The same as a followed table's lake | +14% | 93% |
| 30 ms away with S3's spread, 4 cores | +10% | 89% |
| The same with no queue | | 97% |
