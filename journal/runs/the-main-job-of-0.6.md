# The main job of 0.6.0, and the goals that had never been timed

All runs had an AMD EPYC virtual machine of 32 cores, whose memory had been touched once. [The manual](../../docs/performance/build.md) has the commands, and [another entry](../decisions/where-small-jobs-lost-their-time.md) says where the time goes.
Each version ran its own benchmark. The script that drove them is in 6ce460a6, off the main line. Cells give each run, in order.

## Narrow rows

Three versions ran by turns, three times, with the seed 60421. The machine's cores waited for their host for at most 1.2 s a turn. Each run had about 480 answers judged, and none had a fault.

| | c1dabe3 | ef6a044d | 87128ad1 | 87128ad1 with no ingest |
| --- | --- | --- | --- | --- |
| Import, s | 0.99, 0.95, 0.98 | 1.59, 1.77, 1.69 | 1.86, 1.96, 1.92 | 1.85 |
| Both builds, s | 10.08, 10.54, 10.62 | 10.49, 10.22, 10.53 | 10.41, 10.49, 11.59 | 7.32 |
| Their core-seconds | 150, 161, 156 | 116, 114, 116 | 120, 118, 120 | 109 |
| Write p50 before, ms | 30, 37, 41 | 36, 44, 45 | 36, 43, 42 | |
| Write p50 meanwhile, ms | 50, 61, 55 | 40, 43, 43 | 39, 41, 40 | |
| The slowest write meanwhile, ms | 248, 165, 247 | 80, 97, 100 | 90, 76, 71 | |

**By the medians the job is 8% slower than c1dabe3's and 3% slower than ef6a044d's.** The builds' medians are alike, so the difference is the import, and we did not find why that is slower. Ingest makes the builds 1.42, 1.43 and 1.58 times as long.
The goal of half is 5.7 s, which is less than the builds take with no ingest.

## The customer's table

**Only one pair ran by turns.** Three were planned, but we gave ef6a044d an option that it lacks, so its turns failed at once. The time that was left allowed one more pair, with one second of lookups and a busy host.
[The last series by turns](the-main-job-and-smaller-allowances.md) gave ef6a044d 28.7 to 42.7 s followed, and 16.8 to 18.2 s imported.

| | 87128ad1 alone, seeds 60431 to 60433 | ef6a044d, seed 60434 | 87128ad1, seed 60434 |
| --- | --- | --- | --- |
| Wait for the host in the run of both ways, s | 8, 26, 4 | 277 | 41 |
| **Followed, s** | 12.5, 11.9, 13.1 | 28.8 | 13.4 |
| Its take-in, s | 5.1, 6.8, 5.3 | 6.4 | 8.2 |
| Its core-seconds | 124, 121, 126 | 147 | 133 |
| Write p50 meanwhile, ms | 109, 152, 117 | 118 | 920 |
| Write p99 meanwhile, ms | 928, 1,766, 1,650 | 983 | 2,891 |
| Write p99 afterwards, ms | 519, 143, 380 | 102 | 227 |
| Longest locked step, ms | 141, 110, 197 | 347 | 92 |
| **Imported, s** | 9.4, 9.0, 9.4 | 16.9 | 10.2 |
| Its take-in, s | 2.8, 2.8, 2.7 | 3.7 | 3.2 |
| Its core-seconds | 98, 95, 94 | 118 | 103 |
| Write p50 meanwhile, ms | 361, 387, 343 | 950 | 385 |
| Write p99 meanwhile, ms | 1,156, 1,196, 1,178 | 1,561 | 1,877 |
| Write p99 afterwards, ms | 1,092, 1,353, 1,295 | 1,131 | 817 |
| Longest locked step, ms | 125, 130, 135 | 246 | 127 |

Every commit passed, and each job had 106 to 339 answers judged, with no fault. Both indexes verified as exact in the first run of 87128ad1 and in ef6a044d's. The others did not verify.
In the pair the jobs take 0.47 and 0.60 of ef6a044d's times, where the goals are a third and a half. **The source's writes are slower during our job than during ef6a044d's,** which spreads like work over twice the time. Those writers take turns under one lock, in the process of the gateway, and each p99 rests on under 200 writes.

## Builds with no ingest

These ran on 5e6eb232, side by side on separate cores, and waited 261 s for the host in 850. The manual has their figures. The loss of workers ran throughout, and 4 against 20 cores ran beside only that.

- **4 against 20 cores** got nearly twice as fast from the first turn to the third, on both sides. We take that for the host. Nothing was changed for this goal, for the covering index or for DuckDB's.
- **The loss of workers** was to have builds of two minutes, and had 74 s. Its first build, on cold workers, took 102 s. Our limit of 810 s ended the run after the key's index had verified as exact following the kills. So the last verification and the judge's verdict are missing, and we did not see when the workers fell silent, nor the results of the two verifications after that.
- **5,000 followed tables** gave no report within 530 s on four cores. We did not see how far the run had come.
- **Many files:** our script took the wrong element for the medians of plans and cleanups, so the manual has only the first of each. An own table's takeover took 1.5 s.

## Lookups

Two runs of `lookups.sh fresh` on 3f5e9f82 are in [the manual](../../docs/performance/lookups.md). They are far slower than [the figures that it had](figures-before-0.6.md#covered-lookups), with a p50 of 77 ms against 1.8. Those needed a panel, and a default read now asks the store.
We did not run ef6a044d beside them, so we do not know how much of the fall from 19,000 answers a second to 13,500 has that cause.
