# The main job after the redesigns

`bench customer --files 720 --load ingest` ran by turns on a quiet machine, with 18 cores for the nodes and the command of [the manual](../../docs/performance/build.md#the-customers-table). Each run had a new seed, every answer was right, and both indexes verified.
Each commit ran its own benchmark, and the new one plans both indexes in the request that takes the table in. The host kept the first two runs of 0.5.0 waiting for 90 and 181 s, and the others for under 10.

| | ef6a044d, followed | f00dd8c2, followed | ef6a044d, imported | f00dd8c2, imported |
| --- | --- | --- | --- | --- |
| The job, s | 34.2, 31.9, 29.1 | 12.2, 12.0, 11.7 | 18.4, 17.8, 17.0 | 10.7, 11.0, 10.6 |
| Core-seconds | 202, 162, 139 | 118, 129, 118 | 124, 112, 115 | 97, 99, 99 |
| Write p50 meanwhile, ms | 128, 128, 99 | 130, 149, 142 | 964, 883, 914 | 346, 375, 346 |
| Write p99 meanwhile, ms | 1,256, 822, 594 | 1,538, 1,442, 986 | 1,375, 1,326, 1,510 | 1,308, 1,105, 1,404 |
| Write p99 afterwards, ms | 950, 390, 344 | 534, 378, 385 | 1,454, 1,254, 1,359 | 1,026, 947, 1,074 |
| The first key, ms | 3,504, 6,949, 4,019 | 1,433, 1,595, 1,084 | 372, 607, 427 | 575, 899, 655 |
| The first postcode, ms | 4,070, 4,188, 4,019 | 1,338, 1,473, 1,542 | 459, 595, 1,018 | 1,126, 1,397, 1,084 |
| Cold keys, p50, ms | 3,494, 5,539, 4,719 | 285, 324, 438 | 303, 303, 318 | 227, 294, 348 |
| Later keys, p50, ms | None fitted | 322, 358, 341 | 306, 293, 286 | 250, 274, 246 |
| Later keys, p99, ms | None fitted | 677, 1,001, 857 | 888, 880, 755 | 638, 741, 575 |

By the medians the followed job takes 0.38 of its time and the imported one 0.60, where the goals are a third and a half. The followed job takes 1.12 times the imported one until both indexes are ready, and 1.14 times with the slower first answer. Its goal is 1.15.
A followed table's whole row takes 1.36 times an imported one's at p50 and 1.34 at p99, against a goal of 1.3.

**What got worse.** The first lookups of an imported table are slower. We guess that more debt is left at an earlier end, but did not look. A source's write p99 during the job rose, on about 80 writes against 200.
In both ways the p99 during the job is above that after it, by 17 to 31% for the imported table and several times for the source, whose writers share the machine. These are far too few writes to judge the promise, and `bench rise` was not run.

These runs do not say what each change gained. [The follower](../decisions/a-tail-for-followed-tables.md), [the reads](../decisions/reads-ahead-of-the-follower.md), [the start](../decisions/the-start-of-a-job.md), [the commit](../decisions/the-way-to-a-commit.md) and [the build](../decisions/the-pipeline-of-a-build.md) have what was timed alone.
