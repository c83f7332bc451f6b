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
