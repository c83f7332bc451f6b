# The main job again, and smaller allowances for the store's queue

Both ran on an AMD EPYC virtual machine of 32 cores that did nothing else. Its host was often busy, so each run has the seconds for which the machine's cores waited for the host's.

## The main job

The command is [the manual's](../../docs/performance/build.md#the-customers-table). The versions ran by turns with seeds 7301 to 7303 and no warm-up, each with its own benchmark. All twelve jobs passed every commit, verified both indexes and had no fault.

| | ef6a044d, followed | f9ed895d, followed | ef6a044d, imported | f9ed895d, imported |
| --- | --- | --- | --- | --- |
| Wait for the host in the run of both ways, s | 102, 57, 166 | 1, 104, 198 | The same | The same |
| The job, s | 42.7, 28.7, 29.1 | 12.6, 15.7, 15.8 | 17.1, 16.8, 18.2 | 10.7, 12.6, 12.6 |
| Its take-in, s | 8.3, 7.1, 6.7 | 4.9, 7.9, 10.5 | 4.1, 4.1, 3.8 | 3.0, 3.1, 3.0 |
| Core-seconds | 224, 151, 131 | 111, 146, 140 | 118, 106, 130 | 94, 111, 105 |
| Write p50 meanwhile, ms | 135, 116, 95 | 98, 1,146, 2,529 | 919, 897, 959 | 288, 334, 341 |
| Write p99 meanwhile, ms | 1,141, 809, 510 | 945, 3,426, 4,995 | 1,660, 1,500, 1,533 | 1,008, 1,096, 1,186 |
| Write p99 afterwards, ms | 671, 326, 346 | 512, 550, 745 | 1,361, 1,253, 1,481 | 1,010, 1,007, 1,047 |
| The first key, ms | 3,232, 3,342, 3,733 | 954, 3,119, 3,408 | 459, 484, 495 | 575, 464, 506 |
| Later keys, p50, ms | At most one fitted | 277, 319, 274 | 303, 286, 340 | 266, 255, 258 |
| Later keys, p99, ms | At most one fitted | 757, 955, 909 | 1,002, 705, 854 | 914, 530, 956 |

By the medians the followed job takes 0.54 of its time and the imported one 0.74. [Last time](the-main-job-after-the-redesigns.md) those were 0.38 and 0.60. The one run on a quiet host is within 0.6 s of last time's medians.

**In two runs the source's writes took seconds during the job.** Those are the two with a busy host, but 0.5.0's writes stayed quick under like waits. The waits are sums over whole runs, so they do not say whether the job itself was hit. A regression is not ruled out, and we did not find the cause.

## Smaller allowances

A build raised the p99 of a followed table's writers [by 34%](commit-p99-with-the-log-by-terms.md). `QueueGauge` lets a request slow by 12% of 5 ms and a ping. A source's commit is about 20 requests in turn of under 4 ms each, so we guessed that this allows too much.

Commit ba971103, which is not on the main line, makes both numbers properties. Its `bench/scripts/allowances.sh` runs five variants side by side, each with two cores for the writers, two for the nodes and two for MinIO.
The least variant was first a negative allowance. Each measure would have given the lost places back, so before any run it became a limit of one request for each worker, apart from each lane's own place.

We planned six runs. Each took nearly five minutes, and a limit on time that was set beforehand ended them after four, with seeds 7401 to 7404. Their waits for the host were 224, 101, 13 and 1 s.
Each variant has 1,330 to 1,550 writes a side, which is short of the 2,000 that a verdict needs.

| Table | Allowance | Pooled p99 idle and building, ms | Pooled rise, % | Each run's rise, % | Each run's build over quiet |
| --- | --- | --- | --- | --- | --- |
| Followed | 12% with 5 ms, as today | 131, 223 | 70 (15 to 95) | 97, 14, 30, 12 | 1.65, 2.41, 1.90, 1.75 |
| Followed | 12% with 1.5 ms | 130, 221 | 70 (19 to 99) | 83, 11, 33, 56 | 1.93, 2.14, 1.96, 2.27 |
| Followed | 4% with 1.5 ms | 136, 247 | 82 (25 to 128) | 157, 32, 40, 0 | 2.12, 2.18, 1.78, 2.01 |
| Followed | One request | 126, 187 | 49 (0 to 74) | 61, 21, 11, 8 | 2.47, 2.89, 2.49, 2.34 |
| Own, narrow | 6% with 5 ms | 74, 92 | 25 (17 to 42) | 21, 37, 36, 17 | 4.49, 3.12, 2.15, 1.97 |

**No variant meets the promise or the limit of 1.5, so nothing was changed.** The first run, on the busiest host, dominates the pooled p99s, which cannot rank the variants. The medians are steadier: the followed writes slow by 14, 12, 13 and 9%, in the table's order.
So the smaller allowances gain almost nothing, and the runs do not support the guess. Even at one request, which makes a build take 2.3 to 2.9 times as long, most of the median's rise remains. What else the writers share with a build was not measured.

Today's allowance also missed the limit of 1.5 on the quiet host, where the earlier runs gave 1.3 to 1.4. The code and the lengths of the windows both differ from those runs.

All twenty reports were right, with no fault. That includes sixteen followed runs, so the fault of the earlier ones did not come back after f6d91578. Its text is lost, so that does not prove its cause.
