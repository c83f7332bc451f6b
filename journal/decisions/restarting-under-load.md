# Restarting every node under a backlog of writers

## Problem

The long build kills every node while writers make 267 commits a second. Its write p99 was 11 s, though the outage and the next
10 s are left out. `--list-commits` gave the time series. On 8 cores, shared by five nodes and the writers, nothing committed for 21 s.
The backlog then drained for 20 s, stalled again for 12 s, and was gone 65 s after the kill. On a slower machine, under thread dumps, it took two minutes and six
takeovers. Alone, a server starts on the same store in 2 s, so loading the table was not the cause.

Thread dumps and each process's CPU showed four causes.

| Cause | Evidence |
| --- | --- |
| Each of 2,000 waiting writes tried again four times a second | A starting server had 280 HTTP threads that only said 503, and took 21 s to load |
| All of them then fell on cold code at once | The machine had 10,000 threads and up to 400 runnable. The one sequencer thread got its fair share, missed pings and was deposed. |
| All three servers warmed up the whole write path | Two thirds of the calls went to followers, which read the log for each spec and passed on each commit. Over half of a starting server's CPU is its compiler. |
| A checkpoint of 17 MB was written every 2 s | Its interval followed the files, but it was mostly request ids. The log behind it was gone after 4 s, so a slow follower had to load the next one. That probably was the second stall. |

## Options

These are single runs with a shorter build, on 8-core virtual machines whose speeds differ. Each row of the first three adds to the one before.

| Option | Longest commit call | Backlog gone after | Verdict |
| --- | --- | --- | --- |
| At most 32 calls in flight; the others wait in the client | 13.7 s | not within 40 s | The storm ends, but cold servers took only 250 commits a second |
| 64 calls, sent to the sequencer, and checkpoints spaced by size | 12.8 s | 43 s | 4,000 queued spec calls came before any commit |
| Queued spec calls share a reply, and a server whose tables have indexes skips its own warm-up | 7.7 s | 16 s | Taken (86033f1, 7ca4573) |
| Also two compiler threads for each node | 9.9 s | 26 s | Slower to warm |
| Also only the first compiler in servers | 7.5 s | 15 s | No real gain, and slower code for good |
| A class archive; the ahead-of-time cache | | | A lone start took 1.6 s; 1.4 s, against 1.7 to 2.0 s. Too little, as [before](first-build.md). |

Not built: serving the newest calls first would make the p99 look good and drain nothing sooner. Letting a follower answer a spec from memory
spares it only the log reads, where going to the sequencer also saves a hop.

A shared reply is never stale: a call takes only one that was asked for after it began. So sharing happens only in a backlog, and does not flatter
the benchmark's single client at other times.

The sequencer marks its own replies, and does not name itself by URL, because clients may know the servers by other addresses. Behind a load balancer the mark does nothing.

## Five full runs

With the benchmark's windows unchanged, two of five full runs kept the promise and three missed it by seconds: see
[the figures](../runs/scale-0.1.md#a-long-build). A run passes if the backlog is gone within about six seconds of the end of the window that is left out, as that is 1% of the commits.

The first run passed and the second missed, so I suspected the commits between them. They were not the cause. On the second machine, with a shorter build, the
longest commit was 12.8 s at 987b63b and 13.4 s at 1e7b4aa. Each process's CPU showed why that machine is slow to recover. No core was idle from the restart on.
In the first 11 s each server used about 15 core-seconds, a third of them in its compiler, and each worker 9. Even the workers, which load no table, needed 7.5 s to start.
The sequencer then spent half its CPU on compiling for another 12 s.

One thing is unexplained. The three misses were on machines whose memory had been touched beforehand, and the two passes on machines where it had not. That may be chance. I did not run more to find out.

## What is left

A start is mostly loading and compiling classes. The options above that shorten it gave a fifth at most, and a backlog that outlasts the window needs half. Servers on machines of their own
would not compete for cores as they start. That was not measured, since the benchmark can kill only nodes on its own machine.

The bound is for each client. Two hundred separate jobs are bounded only by the servers' 512 places for commits. At the usual rate an outage of 8 s leaves
about 50 writes waiting, not 2,000.
