# Leaving a frozen server

Commits must resume within 3 s of a server freezing. A frozen process still accepts connections, so a client sees only
silence. An import or a compaction is silent too, for minutes, on a healthy server.

| Option | Trouble |
| --- | --- |
| A time-out for each request | It must be about a second for commits. Under overload every slow commit is then sent again, which adds load. Long calls get no protection. |
| Send a second copy after a delay | The same added load, and two compactions for one request. |
| **Probe `/health` while waiting** | Chosen. It separates "slow" from "gone". |

Only the third was built. A call that has waited 100 ms probes its server; all calls of a client share one probe. The call
moves on when the probe has gone unanswered for 600 ms *and* another server has answered one. Without the second
condition, a client that is itself starved of CPU would see every server as frozen and retry everywhere. A silent server
gets no further calls until a probe succeeds.

With three servers on a folder store, one writer on Java 17 and `SIGSTOP`, on a busy 32-core machine, the slowest commit took:

| Frozen | Three trials |
| --- | --- |
| Another server | 0.83, 0.84, 0.83 s |
| The sequencer | 2.58, 1.64, 1.67 s |

All 560 commits were in the table once.

The JDK's reply stream blocks with no time-out once the head has arrived, so `Reply` began as our own subscriber. Running its
callbacks on the JDK's selector thread, in place of a pool, took a loopback call from 667 to 455 µs (medians of 5,000,
alternating, on the busy machine). That one thread then became the suspect at 5,000 lookups a second
([point-lookups.md](point-lookups.md)), so `Reply` now blocks on Apache's client, and one watcher thread cancels it.

## An error after a lost attempt

If one attempt's reply is lost and the next gets `unauthorized` or `not_found`, the commit may still have happened. Only
`refused` and `expired` speak for the request id, so after a lost attempt every other error gives `Unknown`. Creating and
dropping have no request id. There, `exists` or `not_found` after a lost attempt counts as success, for a create only if
what exists is what was asked for.

## A sequencer that is only slow

At peak ingest an overloaded sequencer missed its pings, and equally busy servers took the table from each other every 10 s. A longer time-out for pings
would have delayed every real takeover. So a reply of up to 4 s is still a miss, but it shows that the sequencer can be reached, and one whose
log also grows is kept (`6d0e4e0`). A frozen one writes nothing, and is replaced as soon as before.
