# Fresh reads with no store

**Since 0.6.0 the panel works [only under `--trust-clocks`](a-default-read-rests-on-no-clock.md).**

**The problem.** Every read asked the store where the log ends. With S3's delay a cached lookup took 104 ms at the median, and 512 places capped a server at about 5,000 a second.
The sequencer knows the end, but not that it is still the sequencer: a successor needs only the store.

| Option | What we found |
| --- | --- |
| A lease: go by the last answer for 100 ms, and let a successor wait that long. Commit "Try a lease on the panel's replies". | The sequencer's own reads need no call, and a follower's one. But 4 of the 13 stories of `PanelTest` got instant 12 after 14 was acknowledged. All four stop one server's clock. |
| Push each slot to all servers before the acknowledgement (on paper) | Commits would wait for a frozen follower, or need the same lease. |
| Ask every server (on paper) | One dead entry of the directory sends all reads to the store, and a newcomer is in nobody's list. |
| Ask a majority of the directory (on paper) | The directory changes with no agreement, so two majorities need not meet. |
| Guards for each sequencer (on paper) | A successor that dies before it tells them leaves the next one to find guards that the state no longer names. A resting table has none. |
| **One panel for the cluster: tell one, ask all** | Chosen. Two calls for each round of reads on three servers, shared by all tables. A successor is nearly always a panelist, so it tells itself and pays one `stat`. |

**No design can do without a clock altogether.** Suspend every node with its clocks, let a newcomer commit, and resume them. They have seen nothing, so either they ask the store for each read or the newcomer waits for ever.
We let it wait 1.5 s, for leases that every panelist holds. A wrong answer then needs all their clocks to stand. A lone server seats a worker for that reason: one suspended machine that an orchestrator replaces is the likely case.

**What we did not expect.**

- Acknowledged commits are not enough. A reader of the store sees a slot before its sequencer publishes it, and may confirm a repeated commit by it. So it must tell the panel too. Without that, seed 6 goes backwards.
- Other readers then hear of a slot that the sequencer denies. If they went to the store they could meet the next slot in flight, and so on for good. They ask the sequencer again instead.
- A known instant does need a check, since its table can be dropped and the name reused. It gets the usual one, and only while the store is away does it go by a panel with no leases.
- `max_lag_ms` is a time, so a stopped clock adds to it. Seed 37 showed that, and the oracle now allows for exactly the time that stood.
- Reviews every 500 ms and leases kept for ten minutes failed `IdleTableTest`. Reads now ask for reviews, and a lease ends after 45 s with no read.
- libfaketime hung the JVM once it faked the monotonic clock. The history check preloads a small library of its own.

**Three stale reads that a review found.** Each broke the rule that a panelist hears of a slot before anyone sees it. Random runs had met none, since they lack the cause.

- The sequencer moved its head and then told its panelist. In between, a catch-up with a source could answer from the new head. The simulation never switches threads there, so `LogTest` checks the order.
- A server on a folder told no panel. But `--store-delay` is an option of one node, and those that have it form a panel. Now every server tells, which costs a folder one `stat` for each fence and for each reading that finds a new slot.
- A newcomer that could not read the panel's record waited for leases that nothing had ended, and one that found the record lost saw no panel. It now dissolves the panel first, and an empty witness beside each record shows a loss.
  Reading the record at every renewal would only have shortened the time. If both objects are lost, the members still go on for up to 16 renewals.
- That fix served only servers that start, since only they list the folder. A running one asked for the next record alone, and a dissolution had no witness, so one lost object still hid a panel's end.
  Both objects are now asked for side by side, and a server that finds a record with no witness writes one before it acts. A listing would do in one request, but at 7.5 renewals a second it costs $97 a month against $16.
  `PanelRecordsTest` has the four cases. As with a slot, it now takes the loss of both objects.

**Checks.** 1,300 seeds passed, with stopped clocks and newcomers. Six mutations were caught by seeds 3 to 54. `new-panel-reads-store` was not in 250 seeds, so `PanelTest` has stories for it and for `sequencer-asked`. The first passed with its rule removed, until we kept the deposed sequencer from its log.
A history of 41,951 calls with 21 suspensions, 21 cuts and 20 outages of the store kept every promise. Its first faults came before the level rose.

**Figures.** MinIO with S3's delay, the load and all nodes shared 3 cores, and the compilers were still busy. Each is one run, and no answer was wrong. Six runs on 32 cores, three of them of the lease, outlasted the time that we gave them and printed nothing.

| Covered key lookups | p50, ms | p99, ms | Store requests for each, background included |
| --- | ---: | ---: | ---: |
| Two servers, no ingest, 500 a second, three windows | 1.5 to 1.8 | 6.4 to 11.1 | 0.012 to 0.017 |
| The sequencer frozen; killed. The slowest took 479 and 506 ms. | 5.7; 1.6 | 345; 295 | 0.22; 0.14 |
| One server under ingest, 1,000 hot keys a second | 4.5 | 212 | 0.32 |
| 2,000 callers, who got about 700 answers a second | 2,800 to 4,700 | 9,300 to 9,800 | 0.17 to 0.22 |

**What is next.** In a profile under ingest, calls to the panel took 5% of the server's samples, and decoding a whole block of a covering run for one key took 29%. Batches cost 0.4 ms a key.
Nothing fetches a commit's run before the first lookup of a key that it rewrote, which we take to be the p99 under ingest. Under overload reads go back to the store, probably because calls outlast their 100 ms.
A queue before the lookups' places (commit "Let lookups wait for a place before they are refused") gave 700 answers a second on two servers, where one had given 749 without it, so we took it out.

**The client.** It left a frozen server after a probe's whole 600 ms, and a stream after 10 s. A lookup's first attempt now leaves once a probe has waited 100 ms while another server answered one.
A stream leaves after the 600 ms. Both wait at least a quarter of the time that they have run, since the next server starts again.
