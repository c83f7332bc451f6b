# Lookups under ingest

**The problem.** With [no store in the check of freshness](fresh-reads-with-no-store.md), a covered key lookup of a quiet table took 1.5 ms. Under the standard ingest its p99 was 212 ms, a core answered about 750 a second, and overload made that worse.

Unless a figure says otherwise, it is from one run on a busy Xeon virtual machine, with two servers on two cores, the worker and the load on two more, 2 million rows and S3's delay.

## The roofline

A request costs Jetty and the kernel about 45 µs there, and its JSON 15. A roll call costs about 250 µs for each node that is asked, so it must be shared. One entry in memory is a few cache misses, and one in a stored block about 30 µs.
So a core could answer 10,000 a second. For a p99 of 10 ms, fewer than one lookup in a hundred may wait for the store, while everything that lookups read is replaced again and again:

| What is new | How often | What spares the lookup |
| --- | --- | --- |
| A commit's keys and entries | 6.7 a second | The sequencer has read them a round trip before it commits. Busy servers wait there for them. |
| A named file, which has no entries | Every 3 s | The sequencer tells of it before it reads its keys, which is four round trips ahead. |
| A merged run | Two a second | A key in the tail needs none, since its entry is kept by file and row. For others the merge's inputs stand in. |
| Deletes, and a compaction's run | Each minute | They are loaded whole, at once. [Earlier deletes stand in](#the-stall-at-settling), but lookups do wait for the run. |
| A followed table's files | Each commit | A lookup with a lag reads the last state whose news are loaded. |

## What each change gained

| Change | Gain |
| --- | --- |
| Decode only the sought keys of a block. The first field's columns narrow the range one after another. | From about 105 µs a block to 30, by samples. What is left are passes over its lengths and ordinals. |
| Bloom filters for sorted runs too | A uniform key had read 5.7 blocks. A filter leaves only the runs that have the key. |
| Remember a hot key's last entry in each file | A lookup at an older instant had decoded and sorted all its versions. Not timed alone. |
| Choose columns once for each shape of request, and runs once for each state. No digest for a token that is never sent, no pattern compiled, no route matched twice. | Each was 1 to 4% of the samples. |
| A roll call waits up to 1 ms for more readers, but only after one that was shared | From 10% of the samples outside the compiler to 5%, though with 32 callers in place of 16 |
| Parts from the sequencer, and runs loaded ahead | With the rows above, p99 of hot keys from 151 ms at 600 a second to 49 at 500 |
| Deletes loaded ahead, stand-ins, and dead values withdrawn from the cache | Waits for data fell from 58% of all waiting to 7%. The rest is for roll calls. |
| A new file's footer, or all of a small one, for an index that covers nothing | p50 of hot whole rows from 106 ms on three servers to 4 on two. Their p99 stays near 100 ms, since that read has no head start. |

## Wrong guesses

- **We loaded values ahead, and the cache threw them out.** After 80 s it was full of dead runs that had once been popular, and Caffeine admits by past hits. So values loaded ahead are credited with hits, and their loader withdraws them.
- **Our first figures measured the compiler.** A server that is saturated from its start took 2,400 µs a lookup, and still 600 after 80 s, since its compiler got a fifth of a core. After a gentle minute the same code took 220 to 250.
- **ZGC starts when nine tenths of the heap are full.** One run stalled on allocation, under a wall-clock profiler, and 500 lookups a second then waited for up to 38 s. Another had 11 stalls under overload. Nodes now aim at three quarters, and the next overload had none.

## Other designs

| Option | Verdict |
| --- | --- |
| A cache of answers, checked against the tail (on paper) | It does nothing for uniform keys, and deletes by position, repairs and purges would each need a rule. |
| A cache of decoded blocks (on paper) | It takes 80 bytes a row in place of 22, and does nothing for an index that fits only the disk. |
| Smaller blocks (on paper) | The directories of 30 billion rows would take gigabytes. |
| Fetch a commit's entries when its slot arrives (on paper) | Every lookup would wait a few ms for each commit, and 60 ms for a named file. |

## Overload

A refusal costs about as much as an answer, and refused callers come straight back. These are answers a second of one server, for callers that never pause.

| | 32 callers | 1,500 | 4,000 |
| --- | ---: | ---: | ---: |
| Refuse at once. Its code was not all compiled. | 2,250 | 470 | |
| **Wait half a second for a place, with no thread** | 6,780 | 3,470, then 4,790 | 3,740 |
| Also wait while the cores are crowded. Commit "Hold lookups in their queue while the cores are crowded". | 6,220 | 4,040, then 4,940 | 3,740 |

We had blamed the 512 threads for the rest of the loss, but the last line took 310 µs a lookup against 307, so we took it out.

## On 32 cores

`bench/scripts/lookups.sh fresh` on an idle AMD EPYC virtual machine, by turns with bc4fa257, each run with a new seed. Windows last 12 s.

| Covered keys, 10,000 a second offered | Before | After |
| --- | --- | --- |
| Hot keys: p50; p99, ms | 3.4 to 3.6; 120, 118, 124 | 1.8 to 1.9; 7.1, 7.1, 8.7 |
| Their ms of the servers' CPU; all nodes' store requests for each | 0.80; 0.03 | 0.47 to 0.51; 0.01 |
| Uniform keys: answered a second; p99, ms | 5,600 to 6,850; 5,352, 5,079, 3,684 | All; 160, 418, 1,303 |
| 60,000 keys a second in batches: p50; p99, ms; CPU | Had not ended when we stopped the run, over 25 s later | 25 to 28; 75 to 79; 50 µs a key |
| 2,000 callers: answered a second; for each core-second | Not reached | 19,000 to 22,100; 2,440 to 2,800 |
| The slowest while the sequencer is killed, ms | Not run | 1,355, 1,390, 1,031 |

Each new run checked over 800,000 answers, and none was wrong or failed. The old runs were stopped before their check.

- **Uniform keys miss the goal.** Their window began about a minute into ingest, when the first settling and compaction are due. Before that, each second's p99 was 6 to 10 ms. Then it was hundreds for two to five seconds. That was before the next section's change.
- **5,000 a core is missed.** With raw sockets and only the latest instant, a follower took 200 to 250 µs a lookup, without its compiler. The figure above also has commits, roll calls among three, and a fifth of the lookups at older instants.
- **A kill misses 500 ms at this rate.** Reads then ask the store, and by arithmetic 512 places at 100 ms each allow each survivor just the 5,000 a second that it gets. At 200 a second the slowest took 478 ms. Waiting for the log's end without a place is the next thing to try.

## The stall at settling

We recorded one server of four cores with JFR, on the busy Xeon machine, at 2,500 uniform keys a second of 10 million rows. Its worker had two cores. Lookups waited for three things.

1. **New deletes, three times in three seconds.** A round logs a shard, a review rewrites it, and a fold writes vectors. Every uniform key needs the new shard at once, where a hot key is in the tail. Our suspect, that lookups share no read of a vector, was the least of these, and a shared read is still a round trip.
2. **The worker's seat on the panel.** A lone server seats a worker, which answered roll calls in up to 144 ms while it settled. After 100 ms, reads go to the store. Two or more servers seat no worker, so this is not what the three servers met.
3. **The compiler, perhaps.** The worst second of the later run, with a p99 of 293 ms, had 282 deoptimizations. It came five seconds after the fold, so we take it for the first compaction.

Settling and folding change no row. So exact lookups of a busy index now go by the log and vectors of the last state whose news are loaded, with the keys of every commit since. The instant, the files and the runs are still the fresh state's.
The tail already kept settled keys for 2 s, which bounds this. Any event but a commit or a compaction ends it, and so does a commit that was settled before the server had loaded a state with it.
Answering from the earlier state itself would be stale. Telling servers of shards before they are recorded (on paper) needs a new message, and has only one round trip's start on a load that takes two.

| One run each | Before | After |
| --- | --- | --- |
| Waits of over 10 ms for the log's head; for its blocks; for vectors | At least 324; 350; 73 | None came to 0.4 s in any second |
| Their sum | At least 29 s | |
| p99 of four windows of 15 s, ms | 7.1, 404, 29, 8.8 | 7.2, 72, 71, 5.6 |

The last row owes much to the worker, which was slower in the first run, and nearly all waiting that is left is for the log's end. The later run checked 190,647 answers, and none was wrong.
**So the goal is still missed on one server, and not measured again on three.** Three servers on five cores were overloaded from the start, which showed nothing. `BusyIndexTest` holds the loader's two requests, and counts none by lookups.

## Left

**A cold wide row** still has a p99 of over 300 ms. In the [model of its three rounds](maps-of-pages.md#a-cold-lookup), sending the first two twice gives 242 ms for 37 requests, and also repeating pieces every 36 ms gives 203 for 46.
The real lookup takes 15 to 50 ms more than the model. So only the second would meet 250 ms, and it would pass 4 MB a row and meet S3's limit on requests sooner. We built neither.

**Pages that are read twice.** Batches now end between files, so an answer in address order with few rows in each file reads no page twice. One that is dense in an unmapped file, or in the index's order, still can.
