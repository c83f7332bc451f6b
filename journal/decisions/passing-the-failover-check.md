# Passing the failover check

[The last attempt](upkeep-in-short-terms.md) ended with four pauses of over a second, 22 failed lookups and a tail of 112 million keys. These changes made the check pass on the same sizes of machine, with its limits, load and seed as they were.

## The roofline

We had counted only bytes. Solving the upload and data stores' CPU for their requests and bytes gives about 2.3 ms for a request and 7.7 ms for a MB, tunnels included. That rests on two equations, and on estimates of which store each job reads.
By it, requests were half of the data stores' load, and **lookups were half of it too**. It also stopped one change before it was made: the 256 KB of gap across which reads are joined is close to the break-even of 300 KB.

## The changes

| Problem | How we knew | Change |
| --- | --- | --- |
| Every entry was merged upwards twice: once for its small file and once for the compacted one. Each output was then read by three servers for filters, and by a worker for its copy. | Costs by job | Runs are merged only with those of the same `Prospect`. Runs of small or removed files stop at about two million rows and expire whole. |
| A lookup read runs whose files had all been compacted away | By reading. The first change would have made it worse. | `RunLives` knows the instants at which a run can have a row. |
| Compaction lands up to 32 new runs at once, and every key lookup read them all until their filters were made | Stacks of lookups that took over 0.6 s: half waited for runs | A key lookup first searches the runs that are large, filtered or may hold imported duplicates, and ends if it finds a live row there. |
| Workers read for large lookups with no limit, up to 64 files of 32 requests each | All servers paused together, with one store at over 90% | That lane has the loose limit too. |
| Workers read the same pages for every postcode | 115 MB a second, from a table of under 4 GB | The workers' disk cache is back, and every server gives a file to the same worker. |
| One upload store of about half the others' capacity stayed saturated for two minutes, and stopped all maintenance | Run 2 below | A store gets new objects in proportion to the square of its speed, and reads are hedged by each store's own times. |

Stopping at a live row is exact because a commit supersedes every earlier row of its keys. So a row of an upserted file is live only while no other row of its key is. The mutations `run-life`, `key-live` and `key-duplicates` are caught by seeds 1, 13 and 169.

## The runs

All used seed 12 and 20 million rows on 19 machines: a log, six upload and four data MinIOs of 2 cores, three servers of 8, four workers of 4, and a client of 8. Runs 1, 2 and 3 each had new machines, and run 4 had those of run 3.
In those four the servers had an extra thread that logged the stacks of slow lookups, and run 1 had a profiler too. The feature level rises only after five calm minutes, so the tables stayed at level 1.

| Run | Code | Faults | Commits paused, worst | Lookups paused, worst | Most unsettled keys | Verdict |
| --- | --- | ---: | ---: | ---: | ---: | --- |
| 1 | The first two changes | 11 | 2.7 s | 1.6 s | 34 million, and rising | Stopped, and would have failed |
| 2 | The first five | 6 | | | 88 million, and rising | Stopped, and would have failed |
| 3 | All | 24 | 2.6 s | 0.88 s | 18 million | **Passed**: 112,793 answers right, none failed |
| 4 | All, with one upload store ten times slower | 24 | 2.3 s | 0.72 s | 15 million | **Passed**: 112,803 answers right, none failed |
| 5 | `6891c352`, with no extra thread, at level 2, on new machines | 24 | 2.2 s | 0.55 s | 12 million | **Passed**: 112,701 answers right, none failed |

The command was `bin/check-history failover --seed 12` with the servers' URLs, `--rows 20000000`, a `--data` for each data store and an `--incoming` for each upload store, on nodes from `bench/scripts/machines.sh`.
`--slow-upload-store` works only on one machine, so for run 4 its proxy, `slowstore.slowed`, was started by hand in front of one MinIO. Every run predates [normal priority for maintenance that is behind](isolation.md#low-priority-starved-settling).

In run 2 the benchmark's heap grew during the run, by our mistake, so its writers first fell behind and then came at once. The store that stayed at 90% also lost 18% of its time to its host. We infer that it kept getting writes, but did not count its objects.

**No change was timed by itself**, since a run costs 17 core-hours. What the counters show for the same 205 s of runs 1 and 3:

| Measure | Run 1 | Run 3 |
| --- | ---: | ---: |
| Workers' reads for lookups, with cache fills, MB a second | 116 | 94, and 64 over all of run 4 |
| Merges, MB a second | 70 | 97 |
| All workers' traffic, MB a second | 382 | 439 |

So the stores did not get less work. They got it without long queues, and more of it was useful: compaction and the check's builds kept up, which is probably why merges rose. The limit on workers' reads is our guess for the largest gain, and better machines may be part of it.
Before the first change, merges took about 104 MB a second on other machines.

## Wrong guesses

- **"A disk cache on workers saves no reads."** It was removed for that. But each server numbered the workers in the order in which they had first polled it, so each sent a file to a different worker.
- **"Avoiding a store that is three times slower is enough."** A store is only that slow when it is already saturated, and the first lucky probe brings the writers back. That rule holds a weak store just at saturation.
- **"Settling needs a shuffle between workers, and rounds that overlap."** It keeps up without them once it does not wait in the lookups' queues. Neither was built.

## What is left

The margin is small. The data stores were 70 to 90% busy at the end, at 250 million rows, and in run 3 the tail was slowly growing, so a longer run on these machines would probably fail. The slowest postcode lookups took over 40 s, against a retention of 60.
A killed server is back after 23 to 32 s, and reads the whole key index again for its filters. Servers' filters and cache fills are 90 MB a second, and are the next thing to cut.
