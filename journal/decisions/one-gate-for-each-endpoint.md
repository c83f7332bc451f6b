# One gate for each endpoint

## Problem

Nine throttles, hedges and retriers each decided alone, and all but one sat above the SDK's retries. Only two lanes of a worker were paced, a refusal looked slow and was hedged, and two limits opened under overload.
[A fixed ceiling](bursts-at-a-small-store.md) made small builds up to 6.7 times as slow.

## The design

A thread carries an `Errand`, which gives its requests a class. `GatedClient` makes each attempt at a bucket, and takes it through the endpoint's `Gate`: first a turn at its prefix, and then, for background work, a place. The gate makes no request and owns no thread.

| Before | Now |
| --- | --- |
| `PacedStore`, `PrefixPace` | A pace for all background classes on every node, and a second one for reads that presses a quarter above what got through. That drives other nodes' upkeep back with no message. |
| `EndpointLimit`, `WorkerLimits`, `LimitedStore` | `Places` and `Steering`. A pause holds no place, and a large put takes one for each MiB. `LaneStore` only names the class, and leads a folder's writes through the gate. |
| The SDK's retries, the queue in `S3Reads` | One loop, which obeys the request's deadline. The SDK's strategy still says what may be repeated. An interceptor could not give a place back before a pause, or after an `Error`. |
| `HedgedStore`, `DoubledStore` | They stay, since they know when a copy is worth it. The gate says whether there is room, a copy has no copy, and its first refusal ends it. |
| `QueueGauge` | It stays as the sensor. A worker [cannot time the store itself](steering-by-the-queue.md). |
| `YieldingScheduler` | It stays, since it frees cores and not the store. |
| `MissGate` | It stays. It holds a miss above the caches and then asks them again, which nothing below the retries can do. Folding it in was not tried. |

The old write-off after 2 s kept one table's hung requests from stopping others. Now those count only at their own prefix. A second with nothing but refusals leaves the pace as it is. `PlacesTest` and `PrefixLimitTest` hold both rules.

## Options at a small MinIO

These are single runs on a quiet AMD EPYC virtual machine, five or more side by side. With 220 to 320 writes a side, or 850 in the last five rows, they are noisy, so the table has the mean of the slowest 5%.

| Table | Variant | Idle and building, ms | Build over quiet |
| --- | --- | --- | ---: |
| Narrow | No limit | 64, 73 | 2.3 |
| Narrow | The limit, and no pauses for writes | 58, 93 | 2.0 |
| Narrow | Late pings cost 3 | 69, 77 | 5.9 |
| Narrow | That, with parts of 5 MiB | 66, 63 | 2.5 |
| Wide | No limit | 62, 110 | 2.5 |
| Wide | Late pings cost 3; 8 | 67, 87; 56, 83 | 4.1; 4.2 |
| Followed | No limit | 102, 160 | 1.5 |
| Followed | Late pings cost 3, twice; 8 | 100, 120; 129, 141; 103, 136 | 1.9; 2.0; 1.8 |
| Followed | Cost 3, and one place | 106, 135 | 2.0 |
| Followed | Cost 3, with parts of 5 MiB | 109, 126 | 1.7 |
| Followed | Cost 3 | 129, 180 | 1.4 |
| Followed | That, with parts of 5 MiB | 132, 165 | 1.2 |
| Followed | That, and one place | 134, 162 | 1.6 |
| Wide | Cost 3 | 78, 101 | 4.6 |
| Wide | That, and one place | 89, 110 | 5.1 |

A cost of 3 and the small parts went in. One place, which was the old ceiling, cost time and showed no clear gain. A first round of six runs is left out, since the host took 4 to 10% of its time and one run was cut off.

## The closing runs

The plan was two runs of `rises.sh` for 530 s, with seeds 9401 and 9402, for over 2,000 writes a side. A first start failed on a repeated flag before it measured anything. All 14 reports were right.
To fit the seventh set-up, two pairs share their writers' cores, which they did not before. [The manual](../../docs/performance/build.md#ingest-during-a-build) has the pooled figures.

| Set-up | Rise, % | Control, % | Build over quiet | Cores in use, and when quiet |
| --- | --- | --- | --- | --- |
| Folder, narrow | 5 (-3 to 14); 10 (-4 to 15) | -4; -3 | 1.35; 1.38 | 2.4, 2.9 |
| Folder, wide | -1 (-18 to 12); -1 (-16 to 17) | -13; 22 | 1.22; 1.08 | 1.5, 1.9 |
| Folder, `latest_by` | 3 (-28 to 29); -9 (-37 to 27) | -6; -15 | 2.09; 2.63 | 1.7, 1.9 |
| MinIO, delayed | 5 (-4 to 18); 6 (0 to 17) | -20; 8 | 1.95; 1.88 | 1.5, 1.5 |
| MinIO, narrow | 10 (-6 to 23); 21 (9 to 31) | -5; 1 | 2.04; 1.75 | 1.6, 1.9 |
| MinIO, wide | 19 (9 to 32); 17 (7 to 29) | 11; 0 | 2.89; 4.03 | 1.1, 1.5 |
| MinIO, followed | 39 (20 to 53); 27 (15 to 36) | -4; -13 | 1.39; 1.29 | 1.7, 1.7 |

**The followed table misses the promise, and is probably worse than with the ceiling,** which gave 15% (2 to 40) and builds of 1.7. The versions did not run by turns. [A later run with the ceiling put back](../runs/the-ceiling-inside-the-gate.md) showed no gain for that table.

## What stands in the way

- **Builds under ingest mostly compute.** I had expected them to wait. CPU for a row rises nearly as much as time does, except for wide rows. In a trace, settling and the indexing of new files took about as much CPU during a build as the build.
- **Young processes.** A first build took 29 core-seconds where later ones took 6, and the compilers were the busiest threads of a young cluster. For plain own tables at a near store, the first five cycles have about a fifth of the writes and over half of the slowest 2%. That does not explain the followed table.
- **A followed table's writers give no notice,** and even one request at a time left their median 15 ms slower.
- With `latest_by` the p99 is about 130 ms with a build or without, against 41 ms. That was not traced.
