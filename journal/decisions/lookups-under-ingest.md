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
- **A kill misses 500 ms at this rate.** Reads then ask the store, and by arithmetic 512 places at 100 ms each allow each survivor just the 5,000 a second that it gets. At 200 a second the slowest took 478 ms. [A later section](#a-kill-at-peak-load) has the fix.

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

With two servers of one core each, which seat no worker, 1,200 uniform keys a second had a p99 of 18.5, 11.4, 9.2 and 13.6 ms in four windows of 20 s. No second was over 31 ms, and most waits of over 10 ms were for roll calls.
That is one run, with 125,259 answers checked. The stall is gone there, and the goal is still missed.

## A kill at peak load

From the sequencer's death until its successor's fence, reads ask the store. A reading is two round trips, the second of three requests, and took 60 to 160 ms.
So the floor for the slowest lookup is about 100 ms to find the server silent and one slow reading, or 300 ms. Three things lay on top of that.

1. **Each lookup held its place for a whole reading**, even if it had queued while several came and went. Any look that began after a request came is fresh enough for it.
   A request now gets a `Tick` on arrival, which is a counter and no clock, and goes by the first roll call or reading after that, whether done or under way. Followed tables do not, since they catch up with their source after the request has come.
2. **The first reading looked for lost slots**, because only a reading of the store counted as having seen the log's end. A roll call now counts too.
3. **The next panel had no leases at the fence.** Leases begin with a read's roll call, and reads call none while their sequencer is silent. They asked the store for another 0.8 s, and chased a growing log for up to 420 ms.

Two servers, a worker and the load shared four cores of the busy Xeon machine. The survivor got 5,000 covered keys a second, of a million rows with a tenth of the ingest's rows. The slowest lookup, in ms:

| | Before | With 1 and 2 | With all three |
| --- | --- | --- | --- |
| After a window of overload, as in `fresh`. Three runs by turns. | 1,043, 1,051, 828 | | 442, 448, 417 |
| Their p99 | 902, 625, 666 | | 280, 259, 291 |
| With no overload before, one run each | 949 | 835 | 725 |

Each run checked about 200,000 answers, and none was wrong, stale or failed. Seeds 22 and 2 catch the mutations `roll-call-after-arrival` and `reading-after-arrival`.

**The last row still misses 500 ms.** That server and its client had never queued, so they first made threads and connections and compiled those paths. The compiler took a third of the server's samples in those seconds.

| Option | Verdict |
| --- | --- |
| Compile with no uncommon traps (`PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0`) | 694 ms against 725, and the steady p99 rose from 6 ms to 13. One run. |
| 2,048 places (on paper) | A small lookup may hold 256 KiB that no account has, which would be 512 MiB. |
| Wait for the log's end with no thread (on paper) | It would spare a queued lookup at most one more reading, and needs a second, asynchronous `LogEnd`. |
| Take over at the first refused connection (on paper) | It shortens the time on the store, and not the first readings, which are the slowest. |

## Why a core gives no 5,000

That is 200 µs a lookup. Under overload on those four cores a lookup took 417, 383 and 386 µs before the last section's change, and 358, 397 and 372 after it, so 2,500 to 2,800 a core. A second window took 303 µs, of which:

| Work | Share | µs |
| --- | ---: | ---: |
| The kernel, Jetty, JSON and changes of thread | 41% | 123 |
| The lookup itself, of which decoding its block is a sixth | 30% | 92 |
| The compiler, still busy after a minute | 17% | 53 |
| Commits, roll calls, loading ahead, timers and the collector | 12% | 35 |

So a server that had finished compiling would give about 4,000, by arithmetic. We found no single step worth over a twentieth. The rest needs a server that runs many lookups on one thread, which we did not build. Batches have that effect already, at 50 µs a key.

## Servers of one core, just before 0.5.0

Two servers had one core and 2 GiB each, and the worker and the load shared two more, of a busy AMD EPYC virtual machine. The table had a million rows, S3's delay and a tenth of the ingest's rows.
After a minute of warming came these windows of 15 s, at 1,200 covered keys a second. Three runs checked 502,716 answers, and none was wrong or failed.

| In this order | Three runs | The servers' CPU for a lookup, ms |
| --- | --- | --- |
| Hot keys, p99 in ms | 28.8, 32.0, 27.2 | 1.42 to 1.59 |
| Uniform keys, p99 in ms | 26.0, 26.9, 15.9 | 0.88 to 1.28 |
| The same again | 12.2, 9.9, 8.5 | 0.75 to 0.88 |
| Overload, answers for each core-second | 1,980, 1,610, 1,800 | 0.50 to 0.62 |
| The slowest while the sequencer is killed, ms | 1,108, 985, 519 | 0.97 to 1.03 |

- **The p99 misses 10 ms in seven windows of nine.** Its floor is the median of the last window, under 1 ms. It fell with the CPU for a lookup, which at first took nine tenths of both cores. We take that for the compiler, and made no profile.
- **A core gives a fifth of [its roofline](#the-roofline),** since each also carries a whole server's commits and compiling. Under overload the answers kept coming, but a caller waited 6 to 9 s at the median and 15 s at most.
- **A kill misses 500 ms in all three,** against a floor of 300. The p99 was 312 to 342 ms. The 417 to 448 ms above were on another processor, and we did not run that set-up again.

We changed nothing for these three.

## Left

**A cold wide row** still has a p99 of over 300 ms. In the [model of its three rounds](maps-of-pages.md#a-cold-lookup), sending the first two twice gives 242 ms for 37 requests, and also repeating pieces every 36 ms gives 203 for 46.
The real lookup takes 15 to 50 ms more than the model. So only the second would meet 250 ms, and it would pass 4 MB a row and meet S3's limit on requests sooner. We built neither.

**Pages that are read twice.** Batches now end between files, so an answer in address order with few rows in each file reads no page twice. One that is dense in an unmapped file, or in the index's order, still can.
