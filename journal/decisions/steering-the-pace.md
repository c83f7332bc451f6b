# Steering the pace

## Problem

[Pacing every request](yielding-to-ingest.md) kept the promise on a folder store, but not on one small MinIO that held both the log and the
data. There the write p99 rose by 34% and 76% in the reported runs. On virtual machines of 8 cores the same code (`cd2cde9`) gave +174% and +320% at the
tenfold rate. Writes were slow even at the least pace, so we guessed that the floor was too high.

The figures here are single runs of `bench/scripts/ingest.sh`, on noisy machines, so only large steps mean anything.
[The final ones](../runs/ingest-0.1.md) have the spread.

## The queue, not the rate

A throw-away trace of every store request showed the server's requests with a p99 of 8 ms while the worker had fewer than 8 reads in flight, and 39 ms
or more with 8 and over. Even spacing does not bound that number. When MinIO pauses to collect garbage, requests keep coming at the set rate,
and the commit that arrives next waits behind them all. By the time that a slow write reaches the sequencer, the harm is done.

So a worker keeps no more requests in flight than its rate times the latency of a small read with no queue. It takes that latency as the least of its
recent medians, which gives the right window on a folder and on S3 with no setting. A part of a multipart upload holds its place until it has been sent.

| Design, narrow table on MinIO, tenfold | Rise of the write p99 | Both indexes |
| --- | --- | --- |
| Spacing alone (`cd2cde9`) | +174%, +320% | |
| And the window (756a657) | +48% | 76 s |
| And a floor at a quarter of the starting pace (6d26051) | +14%; with key packs +44%, +24% | 131 s; 91 s, 42 s |
| **The window, the old floor, and a stricter controller (01b12ec)** | +13%, on a quieter machine | 26 s, 123 s |

At this rate the low floor lost. Chance drove the rate down to it, and it then stayed there, since the slow writes had other causes.
At the standard rate [it was needed after all](#one-machine-at-the-standard-rate), so the floor now follows the ingest.

## The controller

The old one let writes be 10% slower before it called them slow, and cut little for a stall. It so settled where the p99 was a third higher. A benchmark run
takes ten minutes and its p99 moves by a fifth, so we tuned the steps on a throw-away model of a store, like the one in `GovernorTest`.

| Modelled harm | Rise of the p99 at 6.7 and 67 writes a second: old | New |
| --- | --- | --- |
| A queue that grows with the load | +27%, +34% | +14%, +10% |
| Rare stalls that grow more frequent | +73%, +64% | +35%, +10% |
| None: the share of its speed that a build keeps | 88 to 99% | 72 to 98% |

- A stall that comes again soon cuts by its length. A lone one is usually chance.
- The margin fell from 10% to 3%, but followed the median by up to 10%, because index entries slow every write and no yielding helps.
- The quick first growth overshoots about threefold before slow writes tell of it. It is now taken back to where harm began.
- Shifting or scaling the old samples when the median rose, in place of learning anew, was no better. Nor was a take-back to the geometric mean.

At 6.7 writes a second the limit is the signal. A rise of the p99 by a fifth makes a few more writes in a hundred stall, which is one in several seconds.
A controller that acts on so little also acts on chance.

## Stores apart from ingest

That cost showed on separate machines. With the log, the uploads, the server and the writers each on a machine of their own, the build shared nothing with a write. Yet
its pace wandered between 300 and 1,400, and a build took 49 s where its CPU needed 28. The window made it worse, since there the network sets the
time of a large read, and not the store's queue.

| Option | Verdict |
| --- | --- |
| A more patient controller for all | Not built: the model above shows what it costs on a shared store |
| Probe the stores fifty times a second, for a richer signal | Not built: it adds load and objects to the very stores that are short of room |
| No pace for stores that hold neither log nor uploads | A shared network, or writers that register files from those stores, would go unnoticed |
| **A second, patient controller for those stores (2a33e05)** | Taken. The layout says which explanation of a slow write is likely. |

It sums evidence that usual writes wear down, and halves its rate when the sum passes a bound. Its first growth step, 0.5% a write, left 7% of
the writes slow against a modelled hard limit, since it found that limit again every 140 writes. It is 0.2% now.

On 128 cores the few tasks that read recent uploads then became the stragglers, with a 256th of the lane's rate each. That rate now goes to the workers
that use shared stores (e29b8ae). And beside upkeep that had to run flat out, a build of 823,000 files was cut to its floor and made 10% in 134 s. Its floor now rises with upkeep's.

## One machine at the standard rate

This is the hardest case. A write on a folder takes 11 to 21 ms and its idle p99 is 22 to 40, so 4 to 8 ms break the promise. The writers' own index entries take 1 to 2 of
those. The server and the worker share 4 cores, and the writers have 2 of the same machine. Each figure is one run of 1,100 to 3,200 commits a window. Each row adds to the one above.

| Narrow table | Folder: rise of the write p99 | Its builds | MinIO of 2 and 4 cores |
| --- | --- | --- | --- |
| The controller above (01b12ec, 2a33e05) | +27%, +28% | 13 to 76 s | +36% on 2 |
| A floor of a third (c0cf4c4), and a window that follows the rate (b83e716) | +27% | 20 to 117 s | +27% on 4, with the floor alone |
| The last half minute as the measure (5627c57) | 0%, +13%, +29% | 15 to 155 s | +18%; +20% |
| The writer's own time counts (a7ae3b0) | +20%, +24%, and +39% on a disturbed machine | 20 to 135 s | +10%; +13% |
| Staggered tasks (ffcd099) | +3%, +18%, +19%, +23% | 23 to 151 s | |
| An allowance of 5% for the median (c6741e8) | +21%, +24% | 36 to 182 s | +25% on 2; wide rows +78% |

The model chose the floor. With a build that could use 1,500 a second, 6.7 writes a second and 30 seeds, the other steps only traded one harm for another, or for speed:

| Option | Rise of the p99: shared CPU, queue, stalls | Speed that a harmless build keeps |
| --- | --- | --- |
| The old floor | +25%, +22%, +67% | 96% |
| **A third of it** | +17%, +12%, +28% | 94% |
| And every cut counts towards ending a rush, while usual writes wear the sum down | +16%, +12%, +21% | 77% |
| That, with a new rush after 40 s | +20%, +16%, +41% | 91% |
| That, with half as much growth again in its place | +19%, +15%, +30% | 88% |

We had trusted the model too far, and watching the real pace for one minute showed two faults that it lacked.

- **The rate had run away to 217,000,** where the build used 1,400. A folder answers a small read in microseconds, so the window stayed at one request, and went on
  reporting that the pace was the limit. No cut could matter from there. The window now assumes at least 1 ms, and a rate that is hardly used does not grow.
- **The measure was too kind.** It held times from the first minute, when the JVMs were still compiling, and from the benchmark's own lookups after each build, which
  stalled writes for 200 ms. A whole build passed with no cut. Recent times now count when they are faster, and the p99 is bounded by the spread.

Splitting each write into the call and the rest then showed that **most of the rise was in the writer,** on cores that the build never used: 2.7 ms of 3.2 at the median. It came
and went with the build's speed, so it is probably the caches or the hardware threads that virtual cores share. The sequencer could not see it. A writer beside its store now reports that time too.

Tasks that shared a rate evenly also ended their reads together, and then sorted on all four cores at once. With `--slots 2` a run gave +13%. Staggering gets that effect without a setting, though
these runs are too few to show its gain alone.

The worker under `SCHED_IDLE`, in place of nice 10, kept the call's p99 at +9% against +31%, but the write's only at +23% against +28%. We left it, since any busy neighbour would then starve
the worker's heartbeats.

**The price is speed.** With no ingest these builds take about 15 s. And it did not buy the promise: the final runs gave +21% and +24%. Among these noisy runs the writer's own time
shows no clear gain on a folder. We kept it because the slow builds of one run that we examined had the lower latencies, and the promise comes first. Writers on other machines, and stores apart, don't pay this price.

In two runs, about half of the slowest writes were in the first build, when every process was still compiling. In one, most others came about five minutes apart, as upkeep's rounds do, and each time in a
build. Neither follows the build's pace, which led to [standing still](standing-still.md).

## Noise that was not ours

- A server's heap that grew on a virtual machine stalled commits for 130 to 240 ms, first when the larger sidecars of a build came. The benchmark now
  touches its heaps at the start, and [a deployment should too](../../docs/deployment.md).
- On 2 cores, MinIO's garbage collector sets the p99. It pauses requests for 30 to 90 ms after about every 190 MB that it allocates: every 12 s under
  the standard ingest alone, and every second beside a build. Any further load on such a store so raises the p99.
- One run stalled for 160 s, and then went on with every answer right. MinIO keeps deleted objects for five minutes, and nine dropped builds had most likely filled its 16 GB. The stall
  ended when its second purge was due. So did one of 35 s in another run, and with quicker purges that experiment had none.
