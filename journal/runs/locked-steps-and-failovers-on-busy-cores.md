# Locked steps and failovers on busy cores

All runs had at most four cores, and a disk, of a machine whose load was up to 47 on 32 cores. Each was made once. So they show causes, and are no verdict on idle cores.

## Where a locked step's time goes

A build has only two steps, so a temporary patch logged the phases of every batch that took over 100 ms. A step is such a batch. The writers, MinIO, a server and a worker all shared the cores.

```sh
taskset -c CORES bin/tidemark bench rise --minio --seed SEED --rows ROWS --rate 3 --warm-seconds 15 --window-seconds 5 \
  --hold-seconds 10 --max-seconds 80 --limit 100 --server-heap-mib 3000 --worker-heap-mib 2000
```

The first run had 3 million rows and ran to its end. The others had a million, heaps of 1,800 and 1,200 MiB, and were stopped after 75 to 85 s. They ran in pairs, side by side. Times are the mean and the longest of the logged batches, in ms.

| Code | Store | Cores | Seed | Batches, and those over 1 s | Under the lock | Puts | Listing | Decide | Encode |
| --- | --- | ---: | ---: | --- | --- | --- | --- | --- | --- |
| 515b241b0 | MinIO on disk | 2 | 7104 | 581, 59 | 404, 5,493 | 330, 5,085 | 73, 784 | 7, 231 | 7, 228 |
| 88cc43b30 | MinIO on disk | 2 | 7105 | 44, 20 | 1,488, 9,615 | 1,587, 9,522 | 76, 462 | 22, 285 | 16, 212 |
| The same, with at most four foreground requests | MinIO on disk | 2 | 7105 | 46, 20 | 1,327, 8,570 | 1,559, 8,556 | 57, 313 | 10, 110 | 8, 71 |
| 88cc43b30 | MinIO in memory | 2 | 7105 | 126, 6 | 336, 7,038 | 196, 6,218 | 148, 2,727 | 6, 388 | 6, 104 |
| The same, with at most four | MinIO in memory | 2 | 7105 | 162, 5 | 240, 1,688 | 135, 1,532 | 104, 1,089 | 2, 123 | 7, 608 |
| 515b241b0 | Folder | 2 | 7106 | 7, 0 | 27, 137 | 45, 45 | 86, 86 | 3, 14 | 1, 6 |
| 515b241b0 | Folder | 1 | 7106 | 64, 0 | 278, 990 | 209, 828 | 47, 534 | 24, 349 | 36, 544 |

Puts and listings were logged only if the two took over 100 ms, so their means are of fewer batches. Steps were logged however short.
On four cores, with seed 7103, MinIO on disk was not saturated, and the steps that we read took 8 to 26 ms. The longest real step that we read in any run took 583 ms, so the longer figures are batches of commits.

`bin/test-known-bugs history/10` gave twelve steps of 613 to 636 ms at 300 ms a request.

## The failover check

**It was not run at its own load,** which needs 80 GB and about 22 cores. Its code and limits were unchanged, but these runs gave it a tenth or less of its ingest, fewer faults, and a `--program` that set the heaps to 1,800 MiB for nodes and 2 GiB for the benchmark.

```sh
bin/check-history failover --dir DIR --store STORE --faults FAULTS --rate RATE --seed SEED -- --rows 2000000 --keys-per-second KEYS
```

| Code | Store | Rate, keys, `--faults`, seed | Faults | Longest pause of commits, writers and lookups, s | Verdict |
| --- | --- | --- | ---: | --- | --- |
| 515b241b0, beside a compiler | MinIO on disk | 1, 50, 2, 7111 | 6 | 3.69, 2.98, 1.04 | **Failed.** Two lookups were also [cut short](../bugs/busy-servers-cut-a-lookup-short.md). |
| 88cc43b30 | MinIO on disk | 1, 50, 3, 7112 | 9 | 6.92, 5.66, 19 | **Failed.** Many lookups also met a bug of sorting, which 438aa3256 fixed. |
| 61e366318 | Folder | 1, 50, 4, 7113 | 10 | 2.19, 2.23, 0.58 | Passed |
| 61e366318, with `--postcodes-per-second 0.1` | MinIO in memory | 0.5, 20, 4, 7114 | 11 | 2.71, 2.65, 0.85 | Passed |

The last run has half the load of the failed ones and another disk, so it does not show that their pauses are cured.

A pause has three parts. The wait before a server tries is about 1.25 s after a kill, and about 1.55 s after a freeze, since two pings must time out. The takeover follows, and then the first commit.

| Store | From the fault until the new term, s | From then until the first commit, s |
| --- | --- | --- |
| Folder | 1.25 to 1.91 | 0.02 to 0.28 |
| MinIO in memory, at rate 0.5 | 1.31 to 2.36 | 0.15 to 0.40 |
| MinIO on disk, at rate 1 | 1.44 to 4.4 | 0.19 to 1.45, and once over 1.6 |

By reading, the last two parts have about fourteen requests in turn, so the promise holds while a request takes under about 100 ms. In the failed runs a killed server took up to a minute to start again on the same cores, and at the worst fault no other server had been answering lookups.

We left the waits as they are. A refused connection could end the first one early, but the check's worst faults are freezes. Shorter pings would gain about 0.2 s, and the first run already had a takeover with no fault.

To repeat it at its own load:

```sh
bin/check-history failover --dir run-folder --seed 7115
bin/check-history failover --dir run-minio --seed 7116 --store s3
```
