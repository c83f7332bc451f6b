# Where small jobs lost their time

**The problem.** The customer's job on 720 files took 10.7 to 12.6 s imported and 12.6 to 15.8 s followed, against a goal of 9. We [suspected the small shards](../runs/small-builds-after-the-full-size-job.md) that erasure needs.
They cost under a second. The larger loss was a pause that shielded nobody. [The closing runs](../runs/the-main-job-of-0.6.md) have the result.

## How we knew

A throw-away trace (d49bfd90, with switches in ee7bbd1c, both off the main line) notes each task, each request at the gateway, each worker's limit, and each process's CPU five times a second. All runs had an AMD EPYC virtual machine of 32 cores to themselves, and every checked answer was right.

| One imported job, by second | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 | 13 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| The workers' cores | 0 | 0 | 10 | 10 | **4** | **4** | 15 | 11 | 11 | 12 | **1** | **1** | 3 |
| The server's cores | 6 | 8 | 2 | 1 | 2 | 1 | 2 | 2 | 2 | 3 | 1 | 1 | 2 |
| Requests, in hundreds | 3 | 5 | 10 | 10 | **2** | **2** | 13 | 12 | 9 | 16 | 7 | 2 | 4 |

**In the first hole, tasks stood still for writes.** At S3's delay a write takes 350 ms, and a stop ends after 100. Such stops were allowed half of the time, by an average with a memory of 3 s. The writers' stops overlap, so when ingest began, tasks stood still until that average reached a half, which takes 2.1 s.
From then on the writes left no gaps, and there were no stops. So the pause never shielded the steady ingest that the promise is measured with.

**In the second, the last merges wait out a 503.** Both indexes had about 730 shards, which are put within two seconds. The benchmark gives a prefix 315 writes a second, which is S3's limit in proportion to its 18 cores, and about 260 puts were refused.

## What each change gained

Each variant ran three times by turns, on a fresh cluster under the standard ingest. Each row adds to the one above.

| Imported, 720 files | The job, s | Sorting, s | Merging, s | Puts refused | Write p50, ms | Write p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 11.6, 12.0, 12.3 | 6.0, 6.0, 5.5 | 2.6, 2.5, 2.8 | 268, 266, 245 | 370, 385, 338 | 1,227, 1,296, 977 |
| No stops where no commit ends within one (0eaca0ce) | 10.6, 10.3, 10.2 | About 4.3, 4.0, 4.5 | 2.8, 3.3, 2.1 | 269, 300, 204 | 368, 354, 381 | 1,138, 1,006, 1,593 |
| Shards of at least 390,625 entries, and not 262,144 (df9e48ef) | 10.6, 9.1, 10.3 | 4.3, about 4, 4.6 | 2.7, 1.8, 2.0 | 103, 89, 52 | 384, 321, 382 | 1,107, 1,044, 1,381 |

The first gains 1.7 s. The second saves two thirds of the refusals and about 10 of the merges' 55 slot-seconds, but **its gain in the job's time is within the noise.** Each p99 is the slowest of about 60 writes, so it judges nothing.
Neither change touches the job of 200 million narrow rows.

## Stops

| Option | Verdict |
| --- | --- |
| No stops at a store that is not a folder | A nearby MinIO is such a store, and there they keep a median write at 40 ms in place of 51. |
| No stops after a few overdue commits in a row | A build that slows a nearby store would switch off the very thing that lets it recover. |
| Begin the average at a half | It mends only the first seconds. At two writes a second, builds would still stand for writes that gain nothing. |
| **No stops while none of the last 256 commits took under 100 ms** | Taken. One quick commit shows that a stop can cover a write. The first commit is shielded, since nothing is known. |

## Shards

The budget for erasure is for 200 million rows, where a shard has 390,625 entries. A smaller run now has shards of that size too, so its purge rewrites no more bytes for each shard than that table's. The budget's test and the formats are as they were.

| Option | Verdict |
| --- | --- |
| No small shards | It breaks the budget. In one run each, merging took 1.8 s followed and about 1.7 imported, against 2.4 and 2.9. For narrow rows it took 3.1 s, against 3.7 twice. |
| A least size in bytes, so that the postcode's shards are as large as the key's | It would save another quarter of the puts. But each of its shards would cost a purge 1.2 MB more, and the budget has about 1.5 MB left. Not built. |
| Large shards below 150 million rows | It would only fit the two benchmarks. Not built. |
| Spread a job's outputs over several folders | That changes the stored layout. Real S3 takes 3,500 writes a second, which two workers do not reach. Not built. |

## The import of many files

At full size one thread spent 15 s in `FolderSource.bind`. For each file it built a projection of each column, to see whether the types fit, and searched the file's fields for each column before it looked whether the path had a value at all.
The fit is now worked out once for each outline and binding, and a path's levels once for each folder (5fc892ee). These are profiles of 96,000 files of 30 columns in a folder, one run each, in samples of 20 ms.

| | The request's thread | Binding | Levels of paths |
| --- | ---: | ---: | ---: |
| Before | 564 | 308 | 68 |
| The fit once, and the path first | 318 | 50 | 70 |
| Levels once for each folder | 255 | 47 | Under 27 |

The machine's load was between 100 and 240, and the imports took 26 to 37 s with no relation to the code. **So the gain is shown in CPU only, and has not been timed at full size.** The listing's 12 s and the footers' 25 s there are as they were.

## Wrong guesses

- **The limit on requests** seemed to explain the first hole, since a measure holds workers to one request at about that time. With no limit at all the hole stayed, and the jobs took 11.9 s imported and 12.1 s followed, against 12.6 and 13.0.
- **Refused reads** were the next guess. The builds' reads got no 503.
- **A fresh machine's first job is slow for its own reason.** It took 16.9 s followed, with 17 core-seconds in mapping the heap, against 1 in later runs. Later runs touch the machine's memory first. Earlier series did not, which may explain their first runs.

## What stands in the way

| Followed job, s | From | To | What it is |
| --- | ---: | ---: | --- |
| The name, the catalog and the log | 0 | 0.9 | Round trips, and classes that are loaded for the first time |
| Manifests, footers, the first deletes and the plan | 0.9 | 4.1 | Four tasks in turn on a cold worker. Its compiler is busy, and the other worker is idle. |
| Sorting | 4.1 | 9.3 | The cores. The server loads the tail meanwhile, and the benchmark's writers and gateway take 7 of the machine's 32. |
| Merging | 9.4 | 11.8 | The cores, and then the limit on puts |
| Closing | 11.8 | 13.0 | A pin, one payment of debt, its record, the final check, its time and a fresh read, all in turn |

- **The nodes take 128 core-seconds, which is 7.1 s of all 18 cores.** Their compilers have 39 of those. With a take-in that leaves most cores idle for 4 s, 9 s is out of reach for a cold cluster.
- **Skipping the last payment** of a tiny debt would save about 0.7 s. But a ready index then need not cover what was committed during its backfill, which is what the final check is for. Not built.
- **Rehearsing a take-in at a node's start** might save a second, for a cluster's first table only, and every node would pay for it. Not built.
- **Narrow rows pay for the promise on commits.** Their builds took 11.6 and 11.9 s, and 7.8 s with neither stops nor a limit. Tasks stand still for 28% of the time. Even the 7.8 s and the import are far above half of c1dabe3's time, and no method has over an eighth of a worker's profile.
