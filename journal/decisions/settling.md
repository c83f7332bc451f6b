# Settling: read every key, or ask the index

This is the design of 0.1.0. [Settling by key](settling-by-key.md) replaced it.

A round of settling finds the rows that a few million new keys supersede. Reading every file's key column always works, and
costs the same for one new key as for twenty million: 21 bytes a row, so 630 GB a round on 30 billion rows.

The record-key index holds the same information in 6.6 bytes a row, sorted by hash, but only as candidates.

## What was built

Vectors are replaced file by file, while the index is divided by hash, so going through the index takes two steps. Tasks
first look the round's hashes up in shards of a run, and return *suspects*: positions by file. The usual tasks then fetch
only those rows' keys and apply the usual rule, so a false hit can cost a read but never a row. A file with no suspect is
not opened. One with more than a suspect for every 1,024 rows is read in full, which also bounds what passes through the
sequencer. Small runs and debt are always read in full: recent files are where most updates land.

Both ways stay in the product. `settle_rows_per_key` chooses between them.

## Measured

100 million narrow rows, the standard ingest, a folder store, and about 280 commits with two requested rounds of upkeep. The
two ran at once on 8 vCPUs each of a busy machine, once. Totals are for the server and the worker, compaction included.

```sh
bin/tidemark bench soak --rows 100000000 --early-commits 1 --late-commits 290 --upkeep-seconds 10 \
  --keys-per-second 10 --postcodes-per-second 0 --lookup-seconds 1 --node-arg=--set=settle_rows_per_key=40
```

| | Keys settled | CPU s | GB read | Requests |
| --- | ---: | ---: | ---: | ---: |
| Through the index (40) | 1.7 million | 71 | 5.2 | 47,000 |
| Every key (1,000,000) | 1.9 million | 95 | 6.3 | 11,000 |

We had guessed a gain of three times in bytes and more in CPU. At this size, about 110 rows for each key of a round, it is a
quarter of the CPU for four times the requests, which on S3 would be a loss. The likely reason is that each file has dozens of
suspects, and each costs a page. The gain should grow with the table, because suspects thin out: at 30 billion rows a
five-minute round has about two for each file. That is arithmetic, not a measurement.

`lookups.sh settling` then varied the size of a round: 400 commits and two requested rounds, each pair side by side on 4 cores each, once.
The figures are for each commit.

| Rows for each key of a round, about | CPU ms: index / every key | MB read | Requests |
| ---: | ---: | ---: | ---: |
| 30 | 242 / 234 | 18.0 / 15.0 | 36 / 28 |
| 130 | 157 / 196 | 10.2 / 14.0 | 128 / 29 |
| 500 | 150 / 207 | 8.0 / 15.2 | 83 / 30 |

At 30 most files have too many suspects and are read in full after all, so the search is pure loss. The first default, 40, was
a guess and too low. It is now 400, where the bytes halve and the requests have begun to fall. The test is of the *table's* rows:
applied to each run, as it first was, it would have kept every round of over 5 million keys away from the index.

The first of those six runs failed its checks, and its output was not kept. In about 30 repeats the only fault was a write that got
500 from a server that the benchmark was restarting, which is fixed. No answer was wrong in them.

A first comparison, with rounds on their own schedule, seemed to show a third less CPU. It was worthless: one side had
finished two rounds and the other one.

## Packs

Every worker that settles needs all of a round's keys, and they lay in one small object for each commit. Each worker read each object twice, for its
hashes and for its real keys: 6,600 requests for 30 million keys. On 64 workers two rounds took over six minutes. At peak ingest a restarted
server took over 40 s to load its tail.

| Option | Verdict |
| --- | --- |
| Divide the keys among the workers | Then each worker must read every file |
| Serve the keys from the sequencer | Gigabytes for each worker, from the one node that commits wait for |
| Merge them into a sorted run | A second format, and the write order must be kept anyway |
| Copy 256 key sets, unchanged, into one object | Taken (`a243169`). The timeline already knows every length, and the originals stand in for a damaged pack. |

Only the last was built. A pack's hashes take one request and its keys one for each 8 MB. A fresh file has exactly the keys of its part, so it is
settled without being opened. With four workers, `UpkeepTest` counts one read of each commit's objects.

The keys first went into the read cache, which turns a large newcomer away in favour of small values with a longer record. They now have a budget of
their own, which all of a worker's jobs share, and the heap can take them back.

## Rounds that outlast a sequencer

A round counted only when all its tasks had ended, and a fence ended its pin. With a takeover every 20 s hardly a round ended: one run
finished with 246 million unsettled keys. Each new term also began its timers again.

| Option | Verdict |
| --- | --- |
| Keep the pin across the fence | The old sequencer's tasks are unknown to the new one, and a pin that nobody owns holds back cleanup |
| Smaller rounds | Each passes over the whole table, so they cost more and are no shorter |
| Record each task | Taken (`a243169`). Its files count as settled at once, the state remembers the round's end, and a successor settles the rest. |

The mutation `settle-task` checks that a task advances only its own files. [Failover at peak load](failover-at-peak-load.md) has the runs.

## The pause that fed itself

After a round, upkeep pauses four times as long as the round took, unless the tail has 20 million keys. At 400 tiny commits a
second that count was never reached, while each pause made the next round, and so the next pause, longer. The first soak
ended with about 120,000 commits unsettled, lookups of 2 to 4 s, and two servers out of memory. Now 2,500 commits also count
as a long tail. The same heap histogram showed 330 MB in Jetty's header caches, 100 KB for each of 3,300 connections, so those are off.
