# Lookups waited behind upkeep at a throttling store

**Found** by a benchmark before 0.6.0, in which two lookups failed with `SlowDown` at 165 reads a second. A review of the design named the cause.

**Cause.** Quick tasks and the server's own upkeep were not paced, so they met the limit as the equals of lookups. A refused read looked slow and got copies, each with six attempts.

**Fix.** [One gate](../decisions/one-gate-for-each-endpoint.md), in which background work yields and refusals get no copies. At a crowded prefix a refusal uses up no attempt.

**Tests.** `PrefixLimitTest` counts answers and refusals, and `S3ThrottledReadsTest` the attempts of a copy and of a caller who has left. They were not run without the fix.
`limits/80` runs real processes. **It did not reproduce the failed lookups on 0.6.0,** so it only guards the behaviour. Each cell is one run on a busy machine, and no lookup failed.

| Other tables | Refusals in 0.6.0, and now | Lookups' p95, s | The slowest, s |
| --- | --- | --- | --- |
| None, at half the rate of lookups | 626, 741 | 0.21, 0.26 | 1.3, 0.9 |
| 4 | 1,329, 700 | 0.39, 0.22 | 2.3, 1.5 |
| 10, as in the script | 2,611, 782 | 0.94, 0.18 | 2.3, 0.7 |

**Cost.** Background work at a crowded prefix can fall to two requests a second on each node, and takes up to 30 s to recover.
