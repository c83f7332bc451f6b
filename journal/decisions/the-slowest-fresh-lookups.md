# The slowest fresh lookups

## The problem

A covered lookup in a followed table took 0.7 to 0.8 s at p99, against a goal of 0.5. [We had guessed](reads-ahead-of-the-follower.md#the-roofline) that five turns of requests made that about the floor.

## What a trace showed

Every request and step of one server was timed under the customer's ingest, at a lower rate.

- A wide file's footer took two turns, since each commit's first read was of 32 KiB.
- Footers got no second copy while 16 requests were in flight, which the watch on manifests causes every second.
- A compaction read again the delete files of all the commits that it overlapped, and the position deletes that went away with their files. One thread then sorted its 100,000 rows, in 240 ms, or 950 ms the first time.
- A first lookup loaded the tail, the directories, the debt and the delete log one after another.

## Options for the requests

These are from a model of the five turns alone, with S3's delay and no computing.

| A second copy is sent | p50, ms | p99, ms | Requests |
| --- | ---: | ---: | ---: |
| After nine in ten have come, as before | 275 | 427 | 1.1 |
| After half | 238 | 348 | 1.5 |
| **At once** | 172 | 272 | 2 |
| At once, with the manifests' names guessed from the list's | 149 | 243 | Over 2 |

Commits already had `DoubledStore`. It now also serves a commit's evidence and new files, only while the table is read, and for ranges up to 512 KiB. The model takes delays to be independent, as the benchmark's are, and AWS was not tried. Guessing names was not built.
The other three findings each got the plain cure: a longer first read, key sets in the cache and a run made in four stretches, and `ColdStart`.

## Measured

`bench/scripts/following.sh DIR covered rows imported -- --lookup-seconds 70`, three times each by turns on a quiet machine. The host kept the first old run waiting. No change was timed by itself there. On a busy machine the doubling, the longer read and the spared position deletes together took a covered key's p50 from 333 to 216 ms.

| Milliseconds | 09d696ec | e17f1283 |
| --- | --- | --- |
| Covered keys, p50 | 315, 297, 295 | 232, 230, 233 |
| Covered keys, p99 | 740, 697, 766 | 676, 578, 670 |
| The first covered key | 2,047, 1,677, 1,018 | 1,264, 1,102, 2,022 |
| Whole rows, p50 | 355, 320, 318 | 276, 265, 276 |
| Whole rows, p99 | 1,307, 888, 919 | 729, 695, 771 |
| The first whole row | 4,083, 2,144, 2,738 | 1,191, 1,355, 1,490 |
| Imported, p50 | 215, 196, 203 | 210, 198, 198 |
| Imported, p99 | 706, 631, 567 | 555, 599, 644 |
| Imported, the first key | 488, 633, 238 | 604, 487, 520 |
| Imported, the first postcode | 1,319, 868, 815 | 916, 487, 514 |

**Still missed** are the covered p99, and the whole row's 1.3 at p50. The median fell by about what the model said, and p99 by less, so we take it to be set by the compactions and by computing. The new code's slowest lookups were not traced. The first key of an imported table gained nothing.

## The judge's faults

Three of the twelve runs on a followed table ended with one fault each, two on the old commit and one on the new. Our filter of the output dropped their text.
Both commits described an index before the log had the snapshots that reads had met. The benchmark then believes that no debt is left, and counts a fault when a lookup finds some. That is mended, and is the likely cause. Short runs at a lower rate did not show the fault again, so that is not confirmed.
