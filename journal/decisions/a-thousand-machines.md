# A thousand machines: a try that gave no figure

The goal is a run on 1,000 machines, at a few billion rows, that is no slower than on 100 of them. The smaller run was made, and **the larger was not**.

## On 100 machines

There were 33 MinIOs for data, two for uploads and one for the log, all of 2 cores; three servers and the writers on 4 cores each; and 60 fresh workers of one core. The code was that of `a7f00472`, and the 200 writers ran throughout.

| 3 billion rows | Measured |
| --- | --- |
| Import | 6.7 s |
| Both indexes at once | 74.2 s, with 2,600 core-seconds and 137,000 store requests. The one worker that I traced was never idle. |
| Write p99 before and during (66 and 485 writes) | 137 and 97 ms |
| Verifying both at once, right after the builds | 120 s for the postcode and 233 s for the key. Both were exact. |
| Answers | All 2,520 matched the model |

## Why there is no figure for 1,000

The plan was to add 900 workers to that cluster, in two halves, within an allowance of 300 core-hours. I costed the second half by the first, which had taken 5.2 minutes to start. It took 7.6, and a machine is paid for while it starts.
All 1,000 machines were up, and 579 of the 960 workers had joined, when the allowance had already been passed. I ended the cluster before the build began. **The try cost 313 core-hours, 13 more than allowed**, and the run on 100 machines needed about 30 of them.

Adding machines has a fee, and keeps the earlier ones waiting. Starting all 1,000 at once, and measuring the smaller cluster last, would probably have fitted. The plan also had no margin: it needed 295 of the 300 if nothing was late.

## What arithmetic says

With 1,920 slots, each index would have had about 950 pieces and 715 ranges. A range asks every worker that has a piece, so that is about 430,000 requests between workers for each index, of 45 KB each or less. On 60 workers it is about 21,000.
A range now has at least 32,768 entries for each worker that it may ask, up to 17 million. That gives 179 ranges and a quarter of the requests, and changes nothing on 100 workers. It has not been measured.

The 33 stores would bound such a run anyway: they move its 146 GB in about 30 s.
