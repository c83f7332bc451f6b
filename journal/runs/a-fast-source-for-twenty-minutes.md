# A fast source for twenty minutes

`interop/bench pace --store-delay --seconds 1200 --server-heap-mib 3072` ran once at 412ce221, on four cores of a busy machine. It upserts 120,000 keys a second in 20 million rows, and its source never compacts.
The disk filled in the nineteenth minute, so the benchmark's report, with the lag and the check of answers, was lost. These figures are from the nodes' metrics and the store's files.

| Minute | 2 | 6 | 10 | 14 | 17 |
| --- | ---: | ---: | ---: | ---: | ---: |
| The server's requests a second | 290 | 350 | 400 | 380 | 410 |
| The workers' | 60 | 100 | 100 | 280 | 350 |
| The server's live heap, GB | 1.0 | 1.2 | 1.3 | 1.3 | 1.6 |
| The store and the nodes' caches, GB | 4 | 9 | 14 | 39 | 53 |

At the end the store had 33 GB of the delete log, 9 of spares and 8 of shuffled keys. The keys themselves took 2 GB, and the index 2.6.

- **Merges of the delete log write ever more.** Each upsert leaves a dead row that nothing removes, and by the end merges wrote about 3 GB a minute, twins included. Up to minute 10 cleanup kept pace with that.
- **Then nothing was deleted.** One job wrote 6 GB of shuffled keys under a single pin for over seven minutes, and the workers' requests tripled. By its time and its output it was the first background comparison with the source, though no log line says so. Objects that were written and replaced during it all stayed.

The second [is mended](../bugs/a-long-job-kept-all-garbage.md).
