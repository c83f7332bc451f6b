# What the fixes for crashes and hangs cost

Release 461ac376 and 616be27e ran by turns on MinIO, three times each, on 32 cores of an AMD EPYC that ran nothing else. Every checked answer was right.

    tidemark bench build --together --minio --rows 20000000 --workers 2 --rate 3 \
      --idle-seconds 10 --warm-seconds 5 --ready-seconds 3 --min-commits 60 --unaware-percent 0

| | 461ac376 | 616be27e |
| --- | --- | --- |
| Import, s | 0.70, 0.60, 0.59 | 0.56, 0.67, 0.59 |
| Build of both indexes, s | 4.02, 4.23, 3.27 | 3.15, 4.35, 3.49 |
| Longest locked step, ms | 14, 11, 23 | 12, 17, 26 |
| A write with no build, p50 in ms | 34, 38, 39 | 32, 40, 35 |
| The same, p99 of 196 writes | 54, 52, 59 | 56, 63, 54 |
| A write during the build, p50 in ms | 94, 66, 66 | 57, 58, 59 |
| The same, the slowest of 62 to 84 writes | 173, 122, 146 | 100, 104, 125 |

No cost shows here. In both versions the build slows writes by far more than the promised 20%, at three times the standard ingest.

At S3's delay, with `--store-delay` in place of `--minio` and `--min-commits 100`, a whole run took 76, 72 and 70 s with 461ac376, and **107, 104 and 106 s** with f3a16d00. The imports took 1.2 to 1.5 s in both.
That is the price of [ending stale reads](../bugs/a-panel-outlived-its-end.md) in 164309c6. A panel on one machine vouches for no fresh read, so each lookup asks the store, and the benchmark ends by looking up a key of every commit.

In one run of each on seven crowded cores, the builds took 56 s with 461ac376 and 54 s with a5d740c0, but those last lookups took 46 and 85 s. Stack samples had them waiting in `LogEnd.inStore`.
A smaller pair under that sampling showed no difference, so we timed the lookups alone, with `bench build --quiet --together --store-delay --rows 200000 --workers 2 --checks 1500`.

| Version | The lookups, s |
| --- | --- |
| 461ac376 | 5.5 |
| a5d740c0 | 26.7 |
| a5d740c0, each node with a `TIDEMARK_MACHINE` of its own | 4.9 |
