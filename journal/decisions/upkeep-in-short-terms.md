# Maintenance in terms of 20 seconds

Release 0.2.0 [failed the failover check](failover-at-peak-load.md#with-settling-by-key) by more than 0.1.0 had. This is what was behind that, what was changed, and why the check still failed, though by much less. [Further changes](passing-the-failover-check.md) made it pass.

## How we looked

The earlier fixes were guesses from outside. This time each step began with a measurement: a CPU profile of the workers, the start and end of every task of every round, each machine's CPU every 5 s,
bytes and requests by kind of job, and a thread dump of any server whose lookups had stood for 0.7 s. None of the three cures that we had written down as next steps turned out to address a cause.

## The roofline

Tenfold ingest is 600,000 keys a second, and the check's machines have 16 cores of workers and four data MinIOs of 2 cores. A takeover every 20 s costs about 2 s and half a round, so everything must run about 1.5 times as fast as ingest.
One such MinIO moved about 115 MB a second at its limit, or 460 MB for the four. In run 4 below the workers read and wrote 400 MB a second in all, and each server read about 80, both with the upload stores' share.
Of the workers' bytes, the check's own postcode lookups were 28%, index merges 26%, and settling with its copies of the index 27%. So the data stores are the limit, and the workers' CPU, at 35 to 80%, is not.

## The causes

| Cause | How we knew | Change | Its gain by itself |
| --- | --- | --- | --- |
| Each hit of a hot key walked all that key's writes in the round | 15% of the workers' samples | Keys are grouped once | With the next two, settling went from about 45% of the workers' CPU to 18%, at tenfold and fivefold ingest. Not timed apart. |
| A lost round overwrote the hot keys' floors, so the next logged all their old rows again. Large rounds also pushed floors out. | By reading | Two places for each key, in a table that keeps the heaviest | As above |
| Planning reads searched the directory once for each hash, and sorting took two passes | 7% and 9% of the samples | Once for each block; one pass | As above |
| **Writers passed over every upload store but one** | One store at a time was 80% busy, and the others 20%. One held four times the objects of another. | At most a third are passed over for slowness | From run 3 on, no commit paused for over 3 s. The benchmark's heap was also touched beforehand from run 2 on, so this is not clean. |
| **A compacted file that landed during a round made the next read that round's keys again** | Half the rounds had twice the tasks | Outputs land between rounds | Rounds of 8 million keys have 36 shuffle tasks. Those that missed the gap had 79 to 86. |
| The workers' nursery was too small for these jobs | The collector had 15% of their CPU on one machine, and 28% on the cluster | It may grow sixfold | 17.0 to 3.5 core-seconds in 40 s at fivefold ingest, one run each |
| A term began with a small round, and compaction with a wait for 512 new files, for settling and for folding | The tasks' timeline | Rounds shrink only after a term that finished none. What is already folded is joined at once. | Not timed apart |
| Background work built queues of seconds at the data stores | All servers paused together, and not at takeovers | A loose limit at every store, and lookups give way later than it does | Runs 4 to 6: faults with a lookup pause over 1 s fell from 15 of 24 to 5 of 23 |
| A lookup of a hot key looked each version's file up in the state | A tenth of a server's CPU | The last file's answer is kept | Not timed apart |
| Filters of new small runs waited for that of a large one, so a key lookup read 10 to 20 runs | Thread dumps | One maker for each class of size | Not timed apart |

## The runs

All used seed 12 and 20 million rows on 19 machines: a log, six upload and four data MinIOs of 2 cores, three servers of 8, four workers of 4, and a client of 8. Runs 3 to 7 shared one set of machines.
Runs 1, 2, 4 and 5 had a profiler on, and run 6 took thread dumps. Each run had new code, and none was repeated.

| Run | New in it | Commits paused, worst | Lookup pauses over 1 s; worst | Most unsettled keys | Failed lookups |
| --- | --- | ---: | --- | --- | ---: |
| 0.2.0 | | 3.5 s, and writers 25 s | 10 of 24; 22 s | 281 million | 54 |
| 1 | Settling's CPU | Stopped after about 4 faults | | 43 million by then | |
| 2 | Passing over | Stopped after 6 faults | | 46 million by then | |
| 3 | Gaps between rounds, short terms, the nursery | 2.7 s | 16 of 24; 12.5 s | at least 78 million | at least 75 |
| 4 | Lazy merges, folding large files less often | 2.8 s | 15 of 24; 5.0 s | at least 61 million | some, not counted |
| 5 | The loose limit, a disk cache on workers | Stopped near its end | | at least 87 million | at least 1 |
| 6 | A longer wait for the gap, lookups give way last | 2.5 s | 5 of 23; 11 s | at least 54 million | at least 11 |
| 7, `d9b20363` | Filters, no lazy merges of hash indexes, compaction before tidying | 2.5 s | **4 of 24; 1.9 s** | 112 million | **22** of 100,230 |

Only run 7 was judged to its end. No answer of 111,560 was wrong. Key lookups took 105 ms at the median, where 0.2.0 took 2.4 s. Postcode lookups took 7 s at the median and 112 s at p99, and the table keeps an instant
for 60 s, which is the likely cause of all 22 failures. Its tail was longer than run 6's, probably because compaction, which had stalled there, now took its share of the stores. The variant with a slow upload store was not run again.

## Wrong guesses

- **"Postcode lookups read the same first files again and again, so workers should cache pages."** They are spread over the whole table. With a disk cache (`abeeeb77`, removed in `caff7aaa`) a worker read 25 MB a second for lookups
  and 4 to fill it, against 28 without. Its first version was never wired in, which its unit test did not show and the costs by job did.
- **"Merging less saves the stores."** It does for a sorted index. For the key's index it gave every key lookup more runs to read, 200 times a second.
- **"A swap need not wait over 10 s for a round."** Once a round took longer, the next was twice as large, and so took longer for good.
- **"Tidying before compaction is harmless once a minute."** When no compaction had landed for a minute, every new term began by waiting for settling, and none ever compacted again.

## What is left

Settling keeps up for the first minute or two of faults, and then finishes about one round in each term. Compaction falls behind with it, and thousands of small files make postcode lookups slow. In the order we would try them:

1. Send shuffled keys from worker to worker, as builds send pieces, and shuffle the next round while this one probes.
2. Do not merge the runs of files that compaction is about to replace. Each row's entry is now merged upwards twice.
3. Let compaction apply the delete log itself, which spares small files their fold.
4. Keep a running lookup's instant from expiring.
