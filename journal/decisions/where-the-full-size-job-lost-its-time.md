# Where the job at full size lost its time

**The problem.** The customer's job took 299 s, against a goal of 200 and a limit of 54. Two fifths of the workers' CPU was in no task, merges waited for input three quarters of the time, and each phase had a long tail.
It now takes 177 s with its sequencer killed on the way. [The runs](../runs/the-job-at-full-size.md) have the tables. This entry has the causes, the options and what each change gained.

No redesign was needed. The waiting merges and most of the CPU outside tasks had one cause, which was the workers' heap.

## How we knew

One warm worker on four cores had only a fifth of its CPU outside tasks, so the loss could not be seen on one machine. Three profiled workers at full size showed it, with the collectors' logs of all fifty.

| Core-seconds of one worker | Run 1, 313 s | Run 2, 209 s |
| --- | ---: | ---: |
| The collector | 125 | 46 |
| Merging | 54 | 54 |
| zstd | 48 | 50 |
| The compiler | 44 | 39 |
| Sorting and encoding pieces | 38 | 45 |
| Requests for columns | 33 | 28 |
| Decoding, hashing and buffering keys | 41 | 40 |
| Serving and fetching pieces | 20 | 19 |
| Pieces to the disk, and all uploads | 24 | 18 |
| The rest | 42 | 37 |

1. Spare buffers were held by soft references, which the JVM keeps for a second for each free megabyte. So 5.7 GB of sort buffers stayed through the merge, which added 3 GB of its own. Full collections then took up to 30% of the clock.
2. A pause of a second made a worker overdue, and its peers shunned it for 30 s. Their stand-ins read 174 GB from the stores, into the same full heaps. That is why merges waited, and why the first 5% took 30 s.
3. A fresh page costs about 5 core-seconds a GB on those machines, and the collector touched them while all tasks stood still.

## What each change gained

A minute of that cluster costs seven core-hours, so most changes were not timed alone there. Each figure is one run.

| Change | By itself |
| --- | --- |
| Spares are held weakly (dcf413ca), a paused keeper is asked again (55640e86), and the heap is touched at the start | Together, from run 1 to run 2: the merge took 66 s, against 115, and read 12 GB from the stores, against 200 |
| A sorter's holder stays with it (d0d07a8c) | On one machine the collector took 0.7 core-seconds of a build, against 4.9 |
| That, and `-Xms` equal to `-Xmx` | Young pauses took 1 to 8% of the clock, against 20 to 30%. Sorting took 93 s, against 121. |
| Idle workers copy the last tasks off a crowded one (f44134f3), and a late piece is put again (8d46ad82) | Workers were mostly idle for about 8 s between the phases, against 20. We cannot tell the two apart, nor either from luck. |
| A store that failed many workers sets none aside (1e098792) | Run 1 set workers aside over 50 times, and run 3 twice. Their stores' stalls differed. |
| A segment's files are unpacked once, and not a dozen times (07974c5b) | About 1.3 s from the plan to the first sorts, against 3 |
| Bodies go to S3 in writes of 128 KiB, and not 8 (89b67c2e) | The system calls took 0.5 core-seconds for 3.8 GB on loopback, against 0.9. The tunnels' share of the cluster did not fall. |
| Keys come straight from a dictionary, whose buffer is used again (a075764f) | 13 bytes less garbage a row. No gain in time beyond the noise. |
| Workers greet each other during the sort, and a lone worker maps its heap while idle | Not timed alone |

## What was not built, and why

| Design | Verdict |
| --- | --- |
| Push each slice to its range's owner during the sort, or fetch the next range ahead | With the heap mended, workers are 3 to 7% idle in both phases. Either design moves the same bytes through the same cores, so it could gain only the 8 s between the phases. |
| Merge before a piece's put has ended | It needs a second report and a second record for each piece, for about 2 s. Putting a late piece again bounds the same wait. |
| No put of pieces | About 9 s, but a worker's death would have its pieces sorted again |
| Sort before the last footer is read | Footers keep the workers busy for 6 of the 22 s, and share the prefixes' limit with the sort. It could gain about 14 s, and [its obstacles](the-start-of-a-job.md#what-i-left) stand. |
| A task waits for a silent store, and does not fail | Every task reads from every store, so all wait either way. It would save half a task for each slot after an outage. |
| Clippings come from their workers | Merges spent 8% of their time on all requests to the store |
| One comparison for two verifications | Each takes its own latest instant, and a comparison of another instant proves nothing about it |

## What failed, and wrong guesses

- **We took small writes for the cause** of the tunnels' cost and of the CPU outside tasks. Run 1 had only that change, and was no quicker.
- **Weak references dropped every sorter** at first, because each was wrapped in a new record, which the next young collection took. Run 2 had that flaw, and made 26 GB of garbage on each worker.
- **`InitialRAMPercentage` is no minimum.** In run 2 each full collection shrank the heap to 3.9 GB, and it grew again inside young pauses.
- **A block of each input in a merge's window** (5a2cedef, taken back in 0f26b7ff). With 2,700 inputs one trial gave 29 and 17 ns an entry for hash and sorted pieces, against 36 and 23. By turns it gave 33 and 25, against 33 and 28.
- **Keeping the libraries from the optimizing compiler** took 9.9 core-seconds of compiling in a cold build, against 15.8, and made its reads 1.5 dearer. The reads grow with the table and the compiling does not, so at full size it would gain nothing.
- **A second put after a fixed time** doubled the puts of new workers in `SpotWorkersTest`, where all puts are slow. A worker now needs a measure first.
- **Copying every last task** gains nothing where a worker has one slot. Only tasks that share a worker are copied early.

## What stands in the way of 100 s

Both phases now fill the cores: 56% computing, 24% in the tunnels and 15% stolen. Those 137 s can only shrink with less work or fewer bytes, and no loop has over a sixth of the CPU. The take-in has 22 s more, and the two tails 13.
