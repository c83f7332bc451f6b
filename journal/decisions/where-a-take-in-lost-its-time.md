# Where a take-in lost its time

**The problem.** At full size, following 240,000 files took 17.5 to 26 s before the first sort, and importing them 43 to 70 s. The limit is about 6.5 s, since each footer is read once and six prefixes give 33,000 reads a second.
On a fifth of the table it still took 12 to 17 s, so the time did not shrink with the workers. **One followed run at full size had the slices and the bound on reads, and took 15.0 s. The other changes, and the import, had not been timed there when this was written.** With all of them, following later took 14 to 15 s and importing 15 to 16 s. See [the runs](../runs/the-job-at-full-size.md) for those.

## How we knew

- **Two runs at full size,** just before these changes, with each task's times and a profile of the server.
- **A throw-away store on one machine,** behind the gateway with S3's delay, in which 240,000 names in 576 folders lead to one wide file. It had an Iceberg table of them with 60 upserts. In some runs the worker read only one footer and repeated its result, which leaves the server's own work. Server, worker and store shared four cores at a load of 30 to 100, so two runs of one version differ by up to a half.
- **A throw-away model of the footers' phase,** with 200 slots, five slow workers, S3's delay, six limited prefixes, and the client's pauses after a refusal. It does not have the store's gate, a cold JVM or copies of slow tasks.

| Followed at full size, s | What it was |
| --- | --- |
| 0 to 1.4 | The name, the catalog, the log and the manifest list |
| 1.4 to 7.6 | Ten tasks of manifests, each on one thread, beside footers from 2.9 s on. The longest took 4.6 s. In the throw-away table, four manifests have about 45,000 entries each. |
| 2.9 to 15.7 | Footers, at first of the early days alone. 50,115 reads got 503, and a task took 1.9 s at the median and 7.1 s at most. |
| 15.7 to 17.5 | Recording the pages, the position deletes and the plan |

| Imported at full size, s | What it was |
| --- | --- |
| 0 to 12.3 | Listing, and then one thread that checked each path |
| 12.3 to 28.3 | Footers, two at a time in each of 400 tasks, with no refusal |
| 28.3 to 42.9 | Binding, each path's check once more, and recording |

**The import's largest cost was not the listing.** Each path was compared with every place that Tidemark writes, of which 97 stores have hundreds, and that three times. It had 984 of the server's samples, and 634 of them were on single threads that everything waited for. Reading the listings' pages had under 200, and binding 127.

## What each change gained

| Change | By itself |
| --- | --- |
| The allowed places are a sorted set, with one comparison for a path. Each place's paths are checked beside the others'. | With 97 allowed places on one machine, the check fell from 909 samples to 177. The serial time before the footers fell from about 2.5 s to 0.7. |
| Paths and bindings are judged once for each folder and outline. | The request's thread in `FolderSource` fell from 776 samples to 63, together with the row above. |
| Hidden partitions are looked for once for each folder. | The pattern had 146 samples at full size. Not timed afterwards. |
| A large manifest is read in slices of about 2,000 entries, as quick tasks, which are spread evenly. Results are decoded as they come. | The table's eight manifests become 120 slices. At full size the last manifest ended at 2.8 s, where it ended at 7.6 s. |
| 2,560 footers are on their way in all, however many slots there are. | In the model, a follower's footers took 7.3 to 7.8 s with 9,000 refusals, where they took 8.8 to 9.0 s with 48,000. At full size, with the slices too, 4,687 reads got 503 in place of 50,115. An import had only 1,024 on their way. |
| An import's groups of files go in the order of their reversed bits. | In the model they took 6.9 s. Any 200 in a row are even over the days. Before, neighbours in one folder ran together. |
| The server waits for workers while their results keep coming, if there are 32 slots or a task has begun. | No footer is read twice. It used to withdraw the last running tasks and read their files itself, one group after another. |
| A first take-in records up to 128 pages in a slot, and not 32. An import packs them side by side, and stores its receipts meanwhile. | An import of 120 pages takes 25 turns in place of 29. On one machine, a follower's time from the last footer to the end of its position deletes fell from 1.4 and 1.7 s to 0.9 and 0.7. |

With all of them, by turns on one machine:

| | Before, s | After, s |
| --- | --- | --- |
| The server's part of an import of 240,000 files | 26.3, 25.1 | 19.3, 21.4 |
| Following 48,000 files, with every footer read, on 8 slots | 34.0, 32.1 | 29.1, 31.7 |

Both are bound by the four cores. The second only shows that a small cluster has lost nothing.

## Slices of a manifest

| Option | Verdict |
| --- | --- |
| Several threads on one worker | No new message, but at most four cold cores, and one late reply of 45,000 entries. Not built. |
| Each task gets the whole manifest, and decodes a part | 120 tasks would fetch about 850 MB from one store, by arithmetic. |
| **Each task reads the header and a range, and shows Iceberg's reader those as a file** | Built, as `ManifestSlice`. It takes three requests, and needs level 7. |

A slice names its manifest's ETag and real size, so two versions are never mixed, and a list's wrong length cuts nothing off. Avro finds a block by its marker, and takes a cut block for the file's end. So each slice walks its blocks, and must end on a marker. The first begins at the header, and so each next one begins at a true block.

## How many footers at once

The model's times for 240,000 files, in tasks of 128 in scattered order, from two seeds:

| Reads in each of 200 tasks | 8 | 10 | 12 | 16 | 32 |
| --- | --- | --- | --- | --- | --- |
| With S3's limit, s | 8.2, 8.0 | 7.0, 6.9 | **6.9, 6.9** | 7.7, 7.6 | 10.1, 8.9 |
| Thousands of refusals | 0 | 0 | 8 | 17 | 33 |
| With no limit, s | 8.2 | 7.0 | 6.3 | 5.5 | 4.3 |

More is slower, since a task waits for its most often refused file. The number suits about six prefixes. A table with many more would be 2 s quicker without it, and one with a single prefix is bound by that in any case.
A gate that learns from refusals cannot replace it, as a worker asks each store's folder only about eight times.

My first tasks all had 128 files. With few slots a task reads 64 at once, and its first footer, its slowest and its pack were then most of its time. A follower's tasks now grow with their reads.

## What stands in the way

**Under 10 s is out of reach while footers are read before the sort.** In that run of 15.0 s, the first tasks began at 1.0 s and the manifests ended at 2.8 s. Half of the footers' tasks had ended at 8.2 s, and nine tenths at 10.8 s.
The position deletes ran from 12.5 to 13.9 s, and the last records and the name took 1.1 s. Its tasks still had 256 files, and its slots 32 pages. I expect 13 to 14 s with the later changes, which is an estimate.

| Not built | Why |
| --- | --- |
| No footers before the sort | It would hide 7 s. But a file's record holds its ETag, its footer's checksum, its true rows and its binding, and a take-in refuses a file that it cannot bind. Each page would be recorded twice, and every reader would meet files that have no identity yet. An import has no columns before its footers. |
| Sorting the staged pages | See [the start of a job](the-start-of-a-job.md#what-i-left). Both steps share the prefixes' limit. |
| Footers beside the listing | It would hide about 3 s for 96 folders, and nothing for one. Steps that a repeat can use are named by their paths in the final order, and a folder's refusals come before any of its files is read. |
| Pages in scattered order, recorded as they end | It would hide under a second, and the files' order would depend on the number of slots. |
| Position deletes beside the footers | They take 0.8 to 1.4 s at full size, and need the pages' ids and footers. |

All of a large cluster's pages advance together, so a crash during those 7 s loses all their footers. That was so before, too.

**Tests.** `ManifestSliceTest`, `GroupsTest`, `ImportPolicyTest`, and three cases of `StartBudgetTest`. Without their changes, those of an import's footers and slots fail. That of a follower's slots passes either way, since its pages end one by one.
