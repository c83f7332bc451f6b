# The customer's job at its limits

This goes on from [the job at full size](the-job-at-full-size.md), which took 177 s followed and 402 s imported, against a limit of 54.

## The first lease: its questions, written before any machine was started

1. **What do workers wait for between the sort and the merge, task by task?** That trough took 10 to 20 s, and shows only with 2,000 pieces on 50 machines of unequal speed.
2. **How long does the imported job take once the rig has S3's one limit for each day,** and with the listing that goes by tokens?
3. **What did the fixes since 0.6.0 cost at this size?**

The files' columns take 1.1 TB, so the machines are the same 420 cores as before. A cluster of 32 cores rehearses the scripts first.

## The rig changed first

- **A day's 5,500 reads a second are now one limit for all shares** (`PooledLimit`). Each share used to take a 96th of it, so a reader of one share's folder got 57 reads a second. That made 110 s of the old imported run, and S3 has nothing like it. The limit on the whole is the same, and a folder may be one second ahead of it, where a share could be two.
- **`--idle-window`** lets writers and the source's upkeep go on alone, after the lookups, for as long as the job took.
- The servers logged each task's end (`TaskBoard` at the level debug). The tables' phases are from those lines, and the shares of the cores from `watch.py`.

The table has the seed 71001. Each run is a single one, on a fresh cluster with cold JVMs. A worker has eight slots.

## Runs 1 and 2: before any work on speed

This is 515b241b0 with the rig's changes. **The fixes since 0.6.0 cost nothing that shows:** 172.7 s followed, where 0.6.0 had 177. Imported took 195.8 s, where it had 402. Every answer was right, 3,267 and 3,048 of them.

| Phase, followed | Begins, s | Half, 90% and the last task end, s | Workers: computing, network, stolen, idle | Why the last were last |
| --- | ---: | --- | --- | --- |
| Manifests | 1.4 | 6, 9, 9 | With the footers | Ten tasks, of one manifest each |
| Footers | 2.9 | 11, 14, 16 | 36%, 9%, 4%, 51% | They waited for their manifests, and 50,000 got 503 |
| Recording and the plan | 15.7 | 17.8 | Idle | |
| Sorting | 17.8 | 79, 105, 110.5 | 55%, 24%, 10%, 11% | Slower machines |
| Clipping | 110 | 111, 112, 114 | 15%, 6%, 5%, 75% | |
| Merging | 113 | 153, 166, 171 | 44%, 23%, 12%, 20% | Two machines had over half of their time stolen |

| Phase, imported | Seconds |
| --- | --- |
| Listing 96 folders, on one server | 0 to 12.3 |
| Footers | 12.3 to 28.3 |
| Making the table, and the plan | 28.3 to 42.9 |
| Sorting | 42.9 to 142, of which the last 12 s had under ten tasks left |
| Clipping and merging | 142 to 195 |

What the tasks' times showed:

- **The trough between sort and merge is small:** eight seconds at a third of the cores. I had planned to stop sharing the last quarter of the passes, so that one index's merges would fill it. That would have cost a fifth more requests for about 5 s, so it was not built.
- **The slowest keeper set the pace of all merges.** Each merge needs a fiftieth of its input from every worker. One of them ended no merge of its own in 55 s, and a few sent a third less than the usual one. For a quarter of the phase, workers were 20 to 30% idle while the stores were 70% idle.
- **Both builds sorted some stretches.** 67 and 91 tasks of the first round were not needed, which is 2.5% of the sort.

[The decision](../decisions/slow-workers-set-the-pace.md) has the fixes.

## Run 3, followed: 160.5 s

This has the one gate, manifests in slices, footers in a scattered order, the quicker merge, and the fixes for slow workers. All 3,171 answers were right.

| Phase | Run 1, s | Run 3, s | |
| --- | ---: | ---: | --- |
| Take-in and plan | 17.8 | 14.9 | Manifests ended at 2.8 s, against 8.9 |
| Sorting and clipping | 95.3 | 99.1 | One store stalled from about 39 to 70 s, which left about 9 s of all cores idle |
| Merging | 59.3 | 46.1 | Its tasks took 2,779 core-seconds, against 3,649, and workers were 3 to 6% idle until the queue ran dry |

## Run 4, a thousand workers: stopped

Each of the fifty machines ran twenty workers of one slot and 768 MiB. A worker's start had just been made cheap, and the machine that we looked at had all twenty ready within 90 s.
`follow` then took 51 s, against 15. Twenty cold JVMs shared four cores, and the compilers had 11.6 of a JVM's first 32 core-seconds.
In the sort each grew to 920 MB, so twenty overfilled a machine and the kernel ended some. Under a tenth was sorted after 115 s, and we stopped it.

## Run 5, a thousand workers, of which 250 work: 252 s

[Surplus workers now stand by](../decisions/a-thousand-workers.md). That is 1.57 times run 3. `follow` took 26 s, the sort 145 s and the merge 79 s, with full cores.
A file took 9.1 requests against 6.3, and there were 275,000 puts against 119,000, so the pieces did not fit those heaps. **Its answers were not judged.** The source's writers were 494 commits behind, and we stopped the driver.

That backlog is the rig's. Three dumps of the driver's threads all had the one lock's holder in Iceberg's merge of a manifest. With its defaults a source of 240,000 files cannot keep the standard rate on one thread, which is also why earlier runs had its writes at 7 to 16 s.
A large source now merges its manifests in small steps, as that of `bench rise` does. That is easier for the follower too, which no longer meets a rewritten manifest of 8 MB every few seconds.

## Run 6, imported: 145.1 s

This is 9c7c5ee4b, with the quicker import. The import returned after 15.0 s, against 42.7. The sort ended at 98 s and the merge at 144 s, and no task of the first round was done twice. All 3,860 answers were right.

**Its writes say little.** Their p99 was 39 s in the job and 2.9 s in the idle window, and that of the commit call alone 2.7 and 2.2 s. The driver writes all files and holds their store. It was 46 to 95% busy during the job, and 20% with the same writers afterwards.
Its heap was still growing, and a fresh page is dear on these machines. In the second half of the idle window, upkeep read 750 MB/s from it.

## Run 7, followed, with faults: 156 s

Ten of the fifty workers were killed at 30% of the merge, and came back empty 3 s later. The sequencer was killed at 90% of the merge, and the other server had the table 2.0 s later.
The server's log has both indexes ready at 155.9 s. The benchmark says 160.0 s, since it first asked the dead server for its counters. The merge began at 97.6 s, and took 58 s where run 6's took 44. The stores gave 121 GB of pieces, against 10.
All 3,180 answers were right. The source's writes took 129 ms at the median and 2.3 s at the p99.

The lease was given back after 63 minutes, and took 429 core-hours with the rehearsal. About 15 went to a run that we began with a repeated flag, and 15 to waiting for the source's backlog.

## The second lease: its questions

**On a new seed and the merged code, how long do both jobs take, do both indexes verify, and what do commits wait beside an idle window, with the driver's heap touched beforehand? Are a thousand workers' answers right? Are five times the workers three times as fast?**
The machines are the same. The last question takes a fifth of the table, and its run on 40 cores comes after the other workers have been given back.

The table has the seed 71207. The hosts are others than before, and stole 9 to 12% of the workers' time. No share's log said that a read had gone without its limit, when we looked after run 8.

## Run 8, followed: 155.8 s, against a limit of 54

This is 2f6781675. **The aim of 108 s is missed.** Both indexes verified as exact, with the model's 31,471,098,501 rows, in 419 and 236 s. All 4,240 answers were right.

| Phase | Begins, s | Half, 90% and the last task end, s | Workers: computing, network, stolen, idle | Why the last were last |
| --- | ---: | --- | --- | --- |
| Manifests | 1.6 | 2.2, 2.4, 2.5 | With the footers | |
| Footers | 2.2 | 7.5, 10.0, 11.5 | 47%, 10%, 7%, 37% | The prefixes allow them 7.3 s |
| Position deletes, recording and the plan | 11.7 | 14.0 | Idle | Round trips in turn |
| Sorting | 14.0 | 73, 99, 104 | 55%, 25%, 11%, 9% | One store was slow from 40 to 85 s, and then slower machines |
| Clipping | 104.4 | 105.7, 106.2, 107.4 | Mostly idle | |
| Merging | 106.9 | 135, 150, 154.4 | 49%, 29%, 16%, 5% | Slower machines |
| Closing | | 148.8 for the postcode, and 155.3 for the key | | |

A sort took 11.2 s at the median and 26.6 at the p99, and a merge 6.8 and 16.8. The locked steps took 139, 87 and 74 ms. The job read 0.67% of the table in 6.2 requests a file, and its requests cost $1.32.

**The source's writes had a p99 of 1,213 ms in the job, and 1,209 ms in the idle window,** of 1,021 and 1,018 writes. Their medians were 133 and 145 ms. So the slow ones are the source's own.

## Run 9, imported: 167.4 s

That is 1.07 times run 8, on the code of a quarter of an hour later. All 4,173 answers were right, and the indexes were not verified.

| Phase | Begins, s | Half, 90% and the last task end, s | Workers: computing, network, stolen, idle | Why the last were last |
| --- | ---: | --- | --- | --- |
| Listing | 0.3 | 3.7 | Idle | |
| Footers | 3.7 | 8.4, 10.7, 11.4 | 41%, 9%, 3%, 47% with the listing | |
| Making the table, and the plan | 11.4 | 16.3 | Idle | |
| Sorting | 16.3 | 71, 96.5, 119.5 | 56%, 28%, 10%, 6%, and 89% idle for the last 20 s | Their copies were as slow, on 23 machines. An imported piece lies on one share, and run 8's slow store was slow again. |
| Clipping | 119.5 | 120.8, 121.3, 122.5 | Mostly idle | |
| Merging | 122.5 | 153, 163, 166 | 51%, 30%, 15%, 4% | Slower machines |

| Milliseconds | In the job, 987 writes | In the idle window, 1,095 |
| --- | --- | --- |
| A write, p50 and p99 | 310 and 1,146 | 712 and 4,194 |
| Its commit call alone | 231 and 477 | 453 and 3,850 |

**Commits were slower after the job than in it, so that window is no baseline.** A minute after the builds, 33 compactions and the first background verification began together. They read 700 MB/s from the one machine that holds all recent files and uploads, and made it 70% busy.
The gate did not hold that upkeep back enough. Run 6 showed the same. It is [a known issue](../../known-bugs/README.md#other-broken-promises).

## Run 10, a thousand workers, of which 250 work: 223.6 s

This is 10d39229f, whose [tasks fit a slot's heap](../decisions/tasks-that-fit-a-slot.md). All 3,589 answers were right. It is 1.44 times run 8, so **the goal of 1.25 is missed.**

| Seconds | Fifty, run 8 | A thousand |
| --- | ---: | ---: |
| Take-in and plan | 14 | 26 |
| Sorting and clipping | 93 | 125 |
| Merging | 49 | 72 |
| All 200 cores in the workers' processes | 76 | 132 |

A file now took 6.4 requests, against 9.1 in run 5. Workers were 12% idle, so the difference is CPU: 56 s of all cores, or 45 core-seconds for each JVM at work. In run 5 the compilers alone had 21 of those.
The 265,000 puts and listings, against about 120,000, are not explained. No locked step took over 164 ms.

## Runs 11 and 12: five times the workers are 2.99 times as fast

Both have run 10's code and a fifth of the table, with the seed 71219. That is the goal of three to within what two runs differ by, where 0.6.0 had 2.5.

| Workers' cores | The job, s | Until `follow` returned | Core-seconds | Answers, all right |
| ---: | ---: | ---: | ---: | ---: |
| 40 | 136.4 | 12.3 | 2,983 | 3,001 |
| 200 | 45.6 | 8.9 | 4,366 | 2,397 |

The second lease took 405 core-hours in 62 minutes, and both together 833. The forty unused workers were not given back for the last run, as planned, which cost 12.

## What stands between 156 s and 108

| Seconds of all 200 cores | Run 6 of 0.6.0 | Run 8 | The limit counted |
| --- | ---: | ---: | ---: |
| The workers' processes | 79 | 76 | 24 |
| The tunnels and the kernel, for 2.2 TB | 34 | 37 | 25 |
| Stolen by the hosts | 21 | 19 | 5 |
| Idle | 43 | 25 | 0 |

The cores are busy for 131 s, so no change of the schedule can reach 108. The tunnels and the hosts take 56 s of that, and only fewer bytes would cut those. Pieces that are not put to the store would save about 9 s, and cost a dead worker's pieces.
The processes would then have to shed half of their CPU. [An hour's work on the loops](../decisions/what-a-row-costs.md) shed about 6%, and found no more than a sixth within this design. Of the idle seconds, 7 are the take-in, 7 a slow store in the sort, and 8 the two phases' ends.
