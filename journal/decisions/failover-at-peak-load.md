# Lookups that go on through a failover

`bin/check-history failover` kills or freezes the sequencer every 20 s at tenfold ingest, beside a build that is repeated without end. Commits
resumed within 3 s in every run of the first table. The hard half was lookups, which may pause for 1 s on the other servers. Their pauses seldom fell on a
takeover. They came from what a takeover every 20 s does to upkeep, and from what every lookup waits for.

## The runs

Each is one run with `--seed 12`, on virtual machines that talk through tunnels: four servers and the benchmark with 8 cores, four workers
with 4, and MinIOs with 2, one of them for the log. The machines shared their hosts, and the benchmark's own CPU for the same load
varied twofold between runs. [The promises](../runs/promises-0.1.md#failover-at-peak-load) have the latest run, which
[failed](#one-slow-store).

| Commit | MinIOs beside the log's | Faults | Commits paused, worst | Lookups paused, worst | Most unsettled keys | Key lookups: p50, p99 | Verdict |
| --- | --- | ---: | ---: | ---: | ---: | --- | --- |
| `a615629`, `--faults 4` | 6 | 12 | 1.68 s | 0.57 s | 87 million | 18, 329 ms | Passed, but half as long as the check |
| `66a80e7` | 6 | 24 | 1.73 s | 1.16 s | 122 million | 28, 928 ms | Failed twice |
| `4230179`, `--faults 4`, 200 million rows at the start, profiled | 6 | 12 | 1.87 s | 1.36 s | 119 million | 71, 1,141 ms | Failed three times |
| `0d0cdf0` | 6 for data, 4 for uploads | 24 | 1.93 s | 1.40 s | 126 million | 137, 2,272 ms | Failed seven times. Stopped before its answers were judged. |
| `0b700b7`'s changes, on `f919224` | 4 for data, 6 for uploads | 23 | 2.00 s | 0.99 s | 87 million | 26, 670 ms | Passed |
| `1e7b4aa`'s changes, on `0b700b7` | 6 | 24 | 2.14 s | 0.86 s | 151 million | 39, 976 ms | Passed |
| `1e7b4aa`, three servers | 4 for data, 6 for uploads | 24 | 2.40 s | 2.18 s | 110 million | 71, 4,681 ms | Failed four times |
| `2a92afc` | 4 for data, 6 for uploads | 24 | 2.05 s | 0.95 s | 130 million | 73, 2,800 ms | Passed |

No judged answer was wrong. The fifth run changed both the code and the stores, so its gain cannot be divided between them. Its 0.99 s is a
restarted server's first answer, just before the next fault; the next worst was 0.74 s. The sixth has the stores of the second, and passes where that failed. But
its tail grew to the end, and further than the second's, so on those stores upkeep does not keep up with a takeover every 20 s.

With three servers, two carry the load for the 20 s that a killed one needs to return on these machines. All four misses came 8 to 10 s after a kill,
with the stalled server at 60 to 85% of its CPU. During the worst, its host took a third of that machine's time. They were not profiled.

Before these, a run of `cd2cde9` with three workers and three MinIOs of 4 cores had commits resume within 2.7 s, and lookups collapse. No
round of settling ever ended, and a restarted server took over 40 s to load its tail. That led to
[packs and resumed rounds](settling.md#packs).

## Every lookup waited for every store

**Seen:** in the fourth run all servers paused at the same moments, once before any fault. Each time one upload store was at about 95% of its CPU for
several seconds and the others were not, probably while cleanup listed it. In the profile of the third run, lookups waited longest for the
tail and for the queue of cache misses.

**Cause:** a lookup of the latest instant needs the hashes of every new commit, and at 67 commits a second those lie on all the stores. And one
queue held the misses of all stores, so the slow one's reads soon had its four places.

| Option | Verdict |
| --- | --- |
| Hedge the reads | They already were. The second copy goes to the same store. |
| Let reads of the tail overlap | Saves one wait of two, but a stalled read still holds up everybody. Not built. |
| Put the hashes in the log | 3.6 MB a second more through the one lock and the log's store. Not built. |
| Ask the sequencer | Taken (`88aed92`). It has read the hashes before it commits, so a slow store delays those commits and no lookup. |
| A queue of misses for each bucket | Taken too (`0b700b7`) |

Our guess had been that upload stores alone would cure it, since bulk reads would leave them in peace. The fourth run was the worst. Small
requests are what load a MinIO, and writers, followers, packs, small merges and the build's reads of fresh files had all moved to four stores from six.

## Upkeep was behind while workers idled

**Seen:** in the second run the tail and the small files grew throughout, with workers about 40% busy. Some terms finished no task of settling.
Postcode lookups then read thousands of small files, which loaded the stores further.

| Cause | Change |
| --- | --- |
| After a takeover the build took every slot before upkeep had queued a task, and at its pace held them for up to 17 s | While the tail holds three rounds, a build gets only a fifth of the slots (`0d0cdf0`) |
| Upkeep began each term with four tasks | When behind, it begins with as many as its pace can feed |
| A round waited for packs of later commits too, and a pack took up to 18 s | It waits only for its own |
| Three fifths of settling's CPU went on searching the tail | [Sifting](the-tail.md#sifting) (`f919224`) |
| A requested `clean` took the first turn of cleanup, and waited for a pin until the term ended | The inherited garbage goes apart from the rounds (`ee8d477`) |

The stores' growth overstated that last fault: MinIO keeps deleted objects for up to five minutes.

## A starting server

It could fence a silent sequencer, or take its own table back, while it still answered 503. Its jobs' records would then make it look busy to the
others. Now it stands for no table until it can answer (`0182c59`). That was found by reading, not in a run.

In the fifth run a restarted server's 3 s for warming up ended while it was still loading the tail. It began to serve at the moment of a fault, ran at
over 90% of its CPU, and paused twice for 1.2 s. The check did not count that, as the server had not been serving before the fault. A server now
takes up to 15 s while others sequence its tables, and rehearses lookups (`1e7b4aa`). In the sixth run the longest such pause was 0.77 s,
and a killed server was back after 18 to 27 s, where it had been 16 to 22 s.

## One slow store

After workers learned to stand still and small parts' entries became unsorted, the check failed with the same sizes and seed. To tell the code from
the machines, the earlier code then ran on the same twenty. The last run had twenty new ones, taken as they came.

| Commit | Machines | Faults | Commits paused, worst | Lookups paused, worst | Most unsettled keys | Failed lookups | Answers |
| --- | --- | ---: | ---: | --- | ---: | ---: | --- |
| `e42fc0e` | First set | 24 | 2.20 s | Eight times no other server was answering | 248 million | over 600 | Stopped before they were judged |
| `a445166`, whose product is that of `2a92afc` | First set, memory not touched again | 14, then stopped | 2.48 s | Four times no other server was answering | 125 million | 421 | Not judged |
| `249fc8f` | Second set | 23 | 2.15 s | 10.9 s | 279 million | 49 | None wrong |

The commits in that table are the check's probes. In the first run the benchmark's own writers fell to under 20 commits a second in the last two faults,
and paused for 13.8 and 6.8 s. In the second they fell to 22 a second.

**Seen:** in the samples of the second and third runs one of the six upload MinIOs was over 90% busy, with 15 to 20% of its time taken by its host, while the
least busy was at 20 to 40%. In the first run that machine had used the most CPU too. There no round of settling ended for 440 s, while the workers used a quarter of their CPU and 159 tasks were queued.
Restarted servers needed a minute to load the tail, so the kills, 40 s apart, overtook them.

**Likely cause:** a pack, a tail load and a compaction each read parts from every upload store, so all go at the pace of the slowest. Earlier fixes
spared only the lookups of a warm server. No run slowed a store on purpose, and these three cannot show a small difference between the commits.

It is not fixed. Writers could pass over a slow upload store, but today a key's hash picks its store, so that needs another layout.

The rehearsal at a server's start runs only while no table has an index, so it is in none of these restarts. On one machine,
`bin/check-history --workers 3 --fault kill --at-once 1 --seconds 90 --rate 0.6 --seed 56`, as it was at `a445166`, ran both versions on each of two machines of 8 cores:

| Machine | Commit | Commits paused, median | From a kill until healthy again, median | Builds made ready |
| --- | --- | ---: | ---: | ---: |
| First | `a445166` | 1.30 s | 11.8 s | 34 |
| First | `249fc8f` | 1.36 s | 13.1 s | 24 |
| Second | `a445166` | 1.44 s | 19.3 s | 42 |
| Second | `249fc8f` | 1.33 s | 17.9 s | 25 |

Takeovers and restarts are as before. Fewer of these tiny builds finished, perhaps because workers now stand still for writes. That was not traced.

## Left as it is

- A worker finishes the tasks of a dead sequencer, whose results nobody can commit. Cancelling them would also fail the loads that they share with
  the successor's tasks.
- The limit on requests in flight gives paced work far less than its nominal rate when a store is slow. In the second run workers made 900 to 1,900 reads a
  second while upkeep's pace was over 7,000. Those MinIOs were 60% busy already, so we did not loosen it.
- A round of settling reads the whole key column for at most 30 million keys, which is 50 s of peak ingest. So upkeep's cost grows with the table
  until the [record-key index](settling.md) takes over. Larger rounds would need to know the workers' memory.

## With settling by key

The sections above are of 0.1.0, and this one of 0.2.0. [The causes](upkeep-in-short-terms.md) proved to be other than those guessed here. These runs used seed 12 and 20 million rows on 19 machines: a log, six upload and four data MinIOs of 2 cores, three servers of 8, four workers of 4, and a client of 8.
A second set of machines ran each with one upload store ten times slower. All failed, and all but the last were stopped before their end. [Settling by key](settling-by-key.md#wrong-guesses) has the fixes between them.

| Code | Unsettled keys | With the slow store |
| --- | --- | --- |
| `d916ea51` | 64 to 98 million in the two runs, and lookups turned away | The same |
| `1b08900d` | 222 million after 460 s | Not looked at |
| `1b1e8bdd`, but for a detail of when a sequencer gives up | 164 million after 440 s | 166 million, and 1,225 failed lookups |

In the last run commits paused for 1.2 to 3.5 s, over 3 s in three of 24 faults. Single writers waited for up to 25 s. Lookups on other servers paused for over 1 s in ten, and for up to 22 s. Key lookups took 2.4 s at the median, and postcode
lookups 22 s. Of 100,186 lookups 54 failed, most because their instant expired while they ran. The benchmark's last check of answers was itself turned away, with 281 million keys unsettled. 0.1.0 had 2.2 s and 11 s, on other machines.

**Seen:** the servers' load was 8 to 15 on 8 cores, while in the second run the workers were mostly waiting for stores. A restarted server was reading the whole tail from the upload stores, which settling reads too.
So a long tail makes restarts dear, and restarts keep it long.

**Not tried, in the order we would try them:**

1. Deal the next round while this one probes. The three steps of a round run one after another, and a takeover loses all of them.
2. Let a successor adopt a round's dealt keys, or let rounds of different ranges be recorded apart.
3. Give a restarted server the tail's hashes from a peer in bulk. Packs did that job in 0.1.0, and were deleted on the guess that the tail would stay short.

We have no figure for tenfold ingest with no faults on separate machines. In the one attempt the client was overloaded, and wrote only 170,000 keys a second.
