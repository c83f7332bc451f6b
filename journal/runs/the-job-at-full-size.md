# The customer's job at full size

The followed job takes 177 s, and both indexes verify: see [the third lease](#the-third-lease-its-question). What comes before that is how it got there. [Later runs](the-job-at-its-limits.md) go on from here.

## The question, written before any machine was started

**How long do 240,000 wide files take from `follow` to two ready indexes on 200 worker cores, and where does that time go?** One machine cannot say. The files' own columns take 1.1 TB, and the pieces and indexes 0.6 TB more, where this machine has 80 GB.
Its largest run has 1,200 files, and there the job is mostly round trips and cold JVMs, which say little about a job of minutes.

A borrowed machine has 24 GB of free disk, and disk and network come by the machine. So the smallest cluster has 96 stores of 2 cores, 50 workers of 4, two servers of 8, a main store of 4 and a driver of 8, which are 420 cores.
The stores need about ten minutes to write the table, so the workers are added only then.

## The set-up

`bench/scripts/customer.sh` runs each machine's part. The table has 31.5 billion rows in 129.7 TB, of which the stores hold each file's own seven columns. Each store is a gateway with S3's delay before a MinIO, on AWS's path.
Every store has files of every day, and takes a 96th of that day's 5,500 reads a second. The cluster's own objects have no such shared limit. A real S3 has one bucket, where these are 96.
The machines are virtual AMD EPYCs whose speeds differ by up to four times, and their network is a tunnel that costs each end 2.7 core-seconds a GB. The source, its 200 writers and its catalog run on the driver.

`watch.py` records each machine's CPU, disk and bytes every second, and a dump of each worker's threads every three. `phases.py` makes the tables from that. *Stolen* is time that the host gave to others.

## The limit is about 55 s

| Bound | Counted as | s |
| --- | --- | ---: |
| Computing | 31.5 billion rows at 150 ns for both indexes, which is the floor of the loops, on 200 cores | 24 |
| The tunnels, on the same cores | 830 GB of columns in, 357 GB of pieces out and in again, and 290 GB of indexes out, at 2.7 core-seconds | 25 |
| The host's share | 10% of those two, as measured | 5 |
| **The workers' cores, in all** | | **54** |
| The workers' links | 1,190 GB in, at 570 MB/s for each of 50 | 42 |
| The six prefixes | 5 requests a file, at 33,000 a second | 36 |

## Before the redesigns: no run ended

| Code and way | What happened |
| --- | --- |
| d3bfa3d1, followed, which has 0.5.0's follower | `follow` returned after 28 s. After 147 s no index had been planned, and we stopped it. The first round of deletes stood in the way, in which each of 400 tasks reads every delete file. That opened 8,000 connections to the source's store, and its gateway ran out of the 20,000 files that a process may have there. |
| d3bfa3d1, imported | The import took 92 s, and a fifth was sorted 116 s later, when we stopped it. Workers were 56% idle. This one is the rig's fault as much as the code's: the files were named store by store, and read in that order, so a few stores' shares of the limit bound everything. |
| e744cd91, followed, with the new follower and the old build | The table below. At 234 s it had merged 15%, and then three MinIOs ran out of memory. |

| Phase of e744cd91 | Begins, s | Half, 90% and the last machine end, s | Workers until the 90%: computing, network, disk, stolen, idle | What tasks waited for |
| --- | ---: | --- | --- | --- |
| Manifests | 2 | 4, 5, 5 | 4%, 2%, 0%, 3%, 91% | Only six machines had any |
| Footers | 7 | 17, 20, 30 | 20%, 7%, 0%, 5%, 68% | Only 28 machines had any, and their JVMs were cold |
| Sorting | 27 | 50% of the rows at 126, 90% at 161, all at 176 | 38%, 16%, 0%, 11%, 35% | Reads 58%, their puts 9% |
| Merging | 176 | 5% at 211, 15% at 234, never all | 31%, 15%, 0%, 11%, 43% | The store and peers 90% |

The sort took 9,250 core-seconds, which is 294 ns a row. It read 1.38 million times. Workers were saturated from 30 to 50 s and from 120 to 150 s, and half idle between. We take that for one day's prefix being read at a time, and for tasks that wait for their slowest store, but did not separate the two.
Its last tenth took 15 s with workers 77% idle. The last machines with footers had 1.9 times the usual CPU time, so they were slower or had two tasks.

**The merge is what does not scale.** The 357 GB of pieces do not fit the workers' memory, so it read the stores 614,000 times for its first sixth, about 200 KB at a time, and only 75 GB came from peers. At its pace the job would have taken about 430 s, by extrapolation.
A small MinIO does not survive that, so a share's gateway now lets only 128 requests through at once. The follower kept up throughout, with a lag under 3 s at the two moments that we looked.

The lease took 286 core-hours. About 100 of them went to waiting for two stores whose hosts wrote the table three times slower than the rest. The next lease starts spare stores, and keeps the quickest.

## The second lease: its question

**With pieces that stay on their workers and reads spread over the days, does the followed job end within 200 s, and do both indexes verify?** The merge's reads grow with the pieces times the ranges, so no smaller run shows them. The machines are the same, with 20 spare stores for the first minutes.
A share may now be two seconds ahead of its part of a limit. Before, it refused whatever passed 58 reads in one second, which chance alone does at 60% of S3's limit.

## 8ce91f90, followed under upserts: 299 s, against a limit of 54

This is one run, with the seed 27012. It has the new follower, the reads ahead of it, the log by terms and the new build. The goal of 200 s is missed.

| Phase | Begins, s | Half, 90% and the last machine end, s | Workers until the 90%: computing, network, disk, stolen, idle | What tasks waited for | Why the last were last |
| --- | ---: | --- | --- | --- | --- |
| Manifests | 1 | 4, 10, 13 | 37%, 8%, 0%, 7%, 48%, with the footers | Nothing, on seven machines | More work: six times the usual CPU |
| Footers | 4 | 14, 15, 16 | 41%, 9%, 0%, 7%, 43% | The store 68%, computing 25% | Slower machines, one with 46% stolen |
| Recording and the plan | 16 | 19, and the first task at 22 | Idle | The sequencer | |
| Sorting | 22 | 171, 173, 173 | 40%, 16%, 0%, 10%, 34% | Not told apart, since the task's own thread now only waits for its stages | All waited for one store |
| The same, by rows | | 91, 141, 173 | 48%, 19%, 0%, 11%, 22%, and 77% idle after the 90% | | |
| Merging | 173 | 288, 295, 299 | 39%, 17%, 0%, 10%, 34% | Fetching 74%, computing 22%, puts 3% | Slower machines, with 1.2 to 1.35 times the usual CPU or a third stolen |
| Closing | 291 | 292 for the postcode, 299 for the key | Idle | | |

| | |
| --- | --- |
| CPU of the nodes | 22,929 core-seconds, of which sorts had 8,767, merges 4,004 and footers 511. The other 9,600 are in no task: the collector, the compiler, serving pieces, and the servers. |
| Other cores | Servers 16, a sixth busy. Stores 196, a third busy. The driver 8. |
| Reading the table | 0.67% of its bytes, in 6.4 requests a file. 5,857 requests got 503. |
| The merge's input | 323 GB from peers, and about 35 GB from the stores |
| Locked steps | 174 ms for the plan, and 107 and 213 ms for the final checks |
| The indexes | 205 GB and 83 GB, which is 4.57 bytes a row each |

**What stands in the way,** in order:

1. **The CPU that is really spent is 2.7 times the floor.** The workers' processes took 22,400 core-seconds and their tunnels 9,500 more, where the limit counts 4,700 and 4,900. So these 200 cores need 160 s with no idle moment, and 180 s with the host's share. Two fifths of the nodes' CPU is in no task, and nobody has profiled that at this size.
2. **One slow store holds up everybody.** One of the 96 was waiting for its disk from 100 s on. Every task reads from every store, so workers were a third to two thirds idle for 30 s. Then each worker had a piece on its way to that store, and the sort's last tenth took 32 s where the others took 12.
   Reads of the source cannot go elsewhere, but a piece can. A slow put should be sent to another store, and merges should not wait for puts of pieces that their keepers hold.
3. **Merges wait for their input** three quarters of the time, and the first 5% took 28 s. A worker fetches from 49 peers over links that give a pair 100 MB/s, and the slowest peer sets the pace.
4. **Nothing overlaps.** Workers are mostly idle for the 22 s before the sort, the 32 s of its tail, and the last 15 s.

We had expected the prefixes' limit to bind. It hardly did: 0.4% of the reads were refused.

**Neither index was verified.** `verify` first compares a followed table with its source. That reads the files in their order, so all 400 tasks were in one day's prefix and got 503. Workers were set aside for it, for up to 160 s, and after six minutes the request failed with the store's error.
The benchmark then ended without judging its answers. It had checked each row's values and each read's freshness as they came, with no fault, but not whether a row was missing or dead.

## The third question

**Are the followed job's answers right, how long do its lookups take, and what does the death of its sequencer at 90% add?** The stores already hold the table, so this takes the same lease for another quarter of an hour, without the verification.

### Not answered: two stores died

The code and the table were the same. The plan came at 24 s and the sort ended at 137 s, with no slow store this time: half of the rows at 91 s and 90% at 123 s. The merge was slower than before, and had 70% at 274 s.

The sequencer was killed then, and the other server had the table **1.7 s** later. But within 20 s of that, two stores' MinIOs ran out of memory, one of them just before the kill. We started them again after three and six minutes.
The build sorted their pieces again and was ready at 711 s. So it survived, but **what the crash adds is not known.**

A store was away again afterwards. The server refused 1,353 lookups and answered 1,738, and the driver ended without a report, for a reason that we did not see before the machines went back.
**So no run at full size has had its answers judged against the model, or its lookups timed.** Nor are there figures for commits, for the requests' price, or for an imported table.

The second lease took 434 core-hours. Before the next one:

- A share needs a store whose memory is bounded. MinIO passed 4 GB with only 128 requests at once.
- The benchmark should print its lookups and judge its answers before `verify`, and its check of each commit should run wider: that took six minutes.
- `verify` must spread over prefixes, and a 503 must not set a worker aside.
- Writing the table takes 12 minutes on a usual host and 25 on the slowest, which a short trial did not predict. Stores that have finished should write for the others.

## The third lease: its question

**At full size, are the followed job's answers right, do both indexes verify, and what takes the two fifths of the CPU that is in no task?** On one machine a warm worker has only a fifth of its CPU outside tasks, so that cannot be profiled there. The machines are the same 420 cores, with no spares.

The rig changed first:

- **A share no longer runs MinIO.** Its gateway keeps the objects in a folder itself (`FolderS3`), at one buffer of 128 KB for each request. That is our own imitation and no real store: it syncs nothing, and checks neither signatures nor checksums. The main store is one too. The source's metadata, its later files and the uploads are still on a real MinIO.
- **The main store deals out the files' numbers,** so a slow host writes fewer, and takes a smaller part of the prefixes' limit.
- **A row costs 2.3 µs to write, where it cost 3.7** on the same two cores. The writer no longer tries a dictionary for a column that has none in the template. Of 80 row groups, all were byte for byte the stock writer's.
- **Answers are judged before `verify`.** The check of each commit asks for three columns, 32 at a time, where it fetched whole rows of 17 MB, eight at a time. Up to 2,000 more keys are judged, and two rare postcodes are read whole, since a page of 100 rows cannot show that one is missing.

The table has the seed 31007, and took nine minutes to write. The stores wrote from 1,237 to 2,900 files each, and none ran out of memory. Every run below is a single one, on a fresh cluster over that same table.

### Run 1, large writes to S3 only: 313 s

This is main at 64d9040f, with the change that became 89b67c2e. Three workers and both servers ran async-profiler.

| Phase | Seconds | Workers: computing, network, stolen, idle | What it waited for |
| --- | --- | --- | --- |
| Take-in and plan | 0 to 23 | 22%, 6%, 6%, 66% | Manifests on eight machines, then footers |
| Sorting, the first 30% | 23 to 113 | 31%, 11%, 8%, 50% | One store's disk, which stalled from 25 to 100 s |
| Sorting, the rest | 113 to 198 | 40%, 17%, 9%, 34% | Another store's disk, from 160 to 180 s |
| Merging | 198 to 313 | 41%, 17%, 12%, 30% | Its first 5% took 30 s, and it read 200 GB from the stores |

- **The CPU that is in no task is the collector's.** It had 26% of the workers' samples, most of it in full collections that moved 8 GB of arrays. Those were spare sort buffers, held by soft references. The compiler and the JVM's other threads had another 10%.
- **A pause made more work.** A keeper that paused for a collection was shunned for 30 s, so merges read its pieces from the stores.
- **A store that did not answer failed whole tasks,** which read 135 GB again, and workers were set aside for it, for up to 40 s.
- The stores read 8 MB ahead, which is more than a file. We set that to 256 KB afterwards.

**All 4,678 answers were right.** But an open loop of ten whole rows and one page of a postcode a second was too much. It asks for over 350 MB/s, a server's link gave about 200, and the driver alone holds all recent files.
Lookups piled up, took 11 s at the median, and filled one server's heap of 9.6 GB. 26 of them failed with "it has stopped answering". The later runs ask at a fifth of that rate, so the fix of the heap has not been seen at this size.

**`verify` had not ended after 5.5 minutes, and we stopped it.** Each of the two verifications compared the table with its source, and the background check began a third comparison. Each reads every key, since equality deletes reach every file.

### Run 2, less collecting: 209 s

This is the work that became 55640e86. Spare buffers are held weakly, a paused keeper is shunned for 2 s, and a store's outage sets no worker aside. The heap is touched at the start, with a young generation of 512 MB. No store stalled, so the gain is partly luck.

| Phase | Seconds | Workers: computing, network, stolen, idle | What it waited for |
| --- | --- | --- | --- |
| Take-in and plan | 0 to 22 | 23%, 6%, 7%, 65% | As before |
| Sorting to 90% | 22 to 124 | 54%, 19%, 12%, 15% | The cores |
| Its last tenth, and the merge's start | 124 to 150 | 24%, 8%, 10%, 58% | The last puts of pieces |
| Merging | 150 to 200 | 51%, 23%, 16%, 11% | The cores. It read only 12 GB from the stores. |
| Its last 5%, and closing | 200 to 209 | 6%, 5%, 6%, 83% | The last merges |

| | Run 1 | Run 2 |
| --- | ---: | ---: |
| Core-seconds of the nodes | 23,200 | 18,556 |
| Sorts, merges, footers | 9,296, 3,913, 464 | 8,568, 3,601, 479 |
| Workers outside tasks | 8,934 | 5,498 |
| Share of the table read, and requests a file | 0.77%, 7.2 | 0.67%, 6.2 |
| All requests, and their price | 2.73 million, $1.75 | 1.93 million, $1.33 |
| Locked steps, ms | 54, 106, 144 | 66, 64, 211 |
| Answers judged, and wrong ones | 4,678, 0 | 3,744, 0 |

**The source's commits say nothing of Tidemark.** Their p99 was 7.6 s in run 1 and 16 s in run 2, and longer after the job than during it. They never call the cluster. The 200 writers take turns in one process, behind Iceberg's own rewrites of manifests with 240,000 entries.

### Run 3: void

It ran the work that became d0d07a8c, which uses a task's sorter again, and had 70% merged at 162 s, where run 2 took 189. Then our script killed the sequencer, and six seconds later its successor too.

### Run 4, with the sequencer killed at 90%: 177 s

This is the work that became f44134f3. It uses sorters again, puts a late piece to another store, and copies a build's last tasks off a crowded worker. The heap now has a real minimum: with only an initial size, each full collection had shrunk it, and touching it again took 5% of the CPU.

| Phase | Seconds | Workers: computing, network, stolen, idle | What it waited for |
| --- | --- | --- | --- |
| Take-in and plan | 0 to 22 | 22%, 6%, 9%, 63% | Manifests, then footers, of which 21,000 got 503 |
| Sorting | 22 to 115 | 55%, 22%, 14%, 9% | The cores |
| From the last sorts to the first merges | 110 to 120 | 23%, 8%, 8%, 60% | The last sorts, and the clipping of pieces |
| Merging | 120 to 169 | 50%, 23%, 16%, 11% | The cores |
| The key's last merges, and closing | 169 to 173 | 7%, 5%, 8%, 80% | |

The server's log has both indexes ready at 173 s. The benchmark says 177 s, since its clock ran on while it asked the dead server for its counters.

**The crash added about 3 s.** The sequencer was killed at 156 s, with 70% merged, and the other server had the table 1.6 s later. The next 25% took 12.2 s, where the 25% before took 10.1 s. Run 6 has the same build with no crash.
The nodes took 16,486 core-seconds, without what the killed server had spent. Sorts had 8,575, merges 3,631, and the workers 3,487 outside tasks. The 1.94 million requests cost $1.33, and the locked steps took 166, 80 and 79 ms.

**Both indexes verified as exact,** with 31,467,680,803 rows each, which is the model's count. All 3,801 answers were right, and no lookup failed.
The key's verification took 321 s and the postcode's 289 s. Of the first, 190 s went to the comparison with the source, whose workers were three quarters idle for its last 100 s. Each verification makes that comparison anew.

| Lookups under ingest, straight after the job | The first | Median of the first ten | Then, median and slowest |
| --- | ---: | ---: | ---: |
| A whole row by key, two a second | 3.5 s | 0.46 s | 0.72 and 9.4 s |
| 100 rows of a postcode, one in five seconds | 3.8 s | 1.2 s | 1.2 and 1.8 s |

The source's writers fell behind their schedule, by up to 18 s during the job. So it met about nine tenths of the standard rate of commits.

### The same lease's further questions

**How long does the imported way take with 96 folders, and what do its commits wait?** And **what does it add when half of the workers fall silent?** Both depend on pieces that outgrow the workers' memory, and on 50 real links. The stores hold the table already.

### Run 5, imported: 402 s

This is main at 636071b1. The writers begin when the import returns, and a fifth of them use the library. They stopped after 330 s, just before the end, to spare the driver's disk.

| Phase | Seconds | Workers: computing, network, stolen, idle | What it waited for |
| --- | --- | --- | --- |
| Listing 96 folders | 0 to 12 | Idle | The server |
| Footers | 12 to 37 | 17%, 5%, 8%, 70% | |
| Binding the files, and making the table | 37 to 70 | Idle | One thread of the server, with 15 s of CPU in `FolderSource.bind` |
| Sorting to 90% | 70 to 175 | 46%, 22%, 12%, 20% | The cores, and the prefixes: 336,000 reads got 503 in all |
| Its last tenth | 175 to 291 | 6%, 5%, 6%, 82% | A few stores, each at the limit of one folder |
| Merging | 291 to 400 | 35%, 18%, 18%, 29% in the first 40 s | Keepers that did not answer, so that 269 GB came from the stores |

**The long tail is mostly the rig's.** Imported files are in the order of their names, which here is store by store, and a store's folder for a day takes only 57 reads a second. The busiest store sent 39 MB/s during the tail, which is that limit.
On S3 the table has six prefixes of 5,500 each. A followed table's files are in the source's order, which here mixes the stores. **The import's 70 s are the product's,** where following takes 21 s.

All 2,201 commits passed. During the job they took 394 ms at the median, **1,435 ms at the p99** and 2,980 ms at most, from when the write was due. No idle window was measured beside that.
The locked steps took 291, 119 and 154 ms, and the 2.88 million requests cost $1.79. All 4,332 answers were right, and the indexes were not verified. With no writers left, a whole row took 0.40 s at the median, and a page of a postcode 0.81 s.

### Run 6, followed, with no fault: 177 s

This is main at 0f13c700, whose build is that of run 4. So **the crash of run 4 added less than two runs differ by.** This one's take-in was 4 s longer, and its workers were two thirds idle for 20 s between the sort and the merge, where run 4's were for 10 s.

| Phase | Seconds | Workers: computing, network, stolen, idle |
| --- | --- | --- |
| Take-in and plan | 0 to 26 | 22%, 7%, 8%, 63% |
| Sorting | 26 to 110 | 57%, 24%, 14%, 5% |
| The last sorts, and the first merges | 110 to 130 | 18%, 8%, 7%, 67% |
| Merging | 130 to 170 | 55%, 25%, 16%, 5% |
| The last merges, and closing | 170 to 177 | 20%, 11%, 9%, 61% |

The nodes took 16,132 core-seconds: sorts 8,450, merges 3,522, footers 461, workers outside tasks 3,303, and servers 307. The job read 0.67% of the table in 6.3 requests a file. Its 1.94 million requests cost $1.32.
The locked steps took 102, 110 and 112 ms, and all 3,339 answers were right.

**What stands between 177 s and 100 s.** The workers are busy for 135 s of it, so removing every wait would not be enough.

| | Seconds of all 200 cores | The limit counted |
| --- | ---: | ---: |
| The workers' processes | 79 | 24 |
| The tunnels and the kernel, for 1,218 GB in and 974 GB out | 34 | 25 |
| Stolen by the hosts | 21 | 5 |
| Idle | 43 | 0 |

No single method has over 9% of a worker's profile, which is zstd's decompression of the keys. A sort takes 269 ns a row for both indexes and a merge 112, on these virtual cores, where the floor of 150 was counted on quicker ones.
Real network cards and whole cores would remove most of the second and third lines. That would give about 125 s, by extrapolation.

### The same lease's last questions

**Are five times the workers three times as fast, and are a thousand processes as fast as a few on the same 200 cores?** One machine has neither the cores nor the memory. A fifth of the table answers both, so the stores write 48,000 files with a new seed. The run on 40 cores comes last, once the other workers have been given back.

### Run 7, half of the workers fall silent: 184 s

This is run 6's code on the whole table, and it came before the smaller table was written. The moment was drawn from 25 to 170 s, and came out as 63 s, when two fifths were sorted.
Then 25 of the 50 workers were frozen for 8 s and killed. Each was started again a second later with an empty folder and a cold heap. Their machines stayed up, so connections were still accepted meanwhile.

**That added 4%,** where 25% is allowed. The two tenths of the sort around the loss took 28 s in place of 16, and the merge read 74 GB from the stores in place of 9. The job read 0.73% of the table, and its requests cost $1.45.
All 3,378 answers were right, and the indexes were not verified. The same loss during the merge, and a steady loss of workers, were not tried at this size.

### Five times the workers are 2.5 times as fast, on a fifth of the table

Both runs have run 6's code and the seed 31019, with 48,000 files under the whole ingest. The goal of three times is **missed** for the job, and met from the plan on.

| Workers' cores | The job, s | Until `follow` returned | From then on | Core-seconds, and those of workers outside tasks | Workers idle | Answers, all right |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 40 | 146.0 | 11.6 | 134.4 | 3,363 and 608 | 11% | 3,060 |
| 200 | 59.1 | 16.7 | 42.4 | 4,400 and 1,451 | 41% | 2,479 |

The take-in does not shrink. On 200 cores nine tenths of the machines had read their footers at 9 s, and the last one at 14 s. Each further worker also costs about 20 core-seconds outside tasks, which we take for its warm-up.
The whole table on 40 cores would take about 690 s at that pace, which is 3.9 times its 177 s. That is extrapolated: its pieces would not fit ten workers' disks.

### A thousand workers: not answered

Each machine was to run twenty workers of one slot and 512 MB. In three tries they never all started, so the job never began.

| Try | What happened to the main store |
| --- | --- |
| All at once | It reached the 20,000 open files that a process may have there. |
| Fifty every five seconds | Its heap of 1.5 GB filled at 16,000 connections. |
| The same, with a heap of 9 GB | It reached 20,000 open files again, when about half of the workers were ready. |

The limit is the rig's, and S3 has none like it. But **a worker's start is dear on a cluster of 97 stores.** By the main store's counters it makes roughly 300 requests there, over 25 to 50 connections. We did not find out which requests those are.
The pause between starts did not help enough, and was not kept.

### What the lease cost

It took 725 core-hours in 108 minutes. About 45 went to the void run, 24 to a driver that we had stopped by mistake, and 60 to the thousand workers. The verifications took 110.
