# Following on three cores

These are single runs of what had never been measured for followed tables. Each had three cores of a busy AMD EPYC for its nodes, its store and its source's writers together, which is far too little for the standard ingest. None ran by turns with 0.5.0.
The first three ran the engine of e8f30a9c6 before its last rebase, at S3's delay.

## Ten minutes of lookups

`bench customer --way follow --covered --load ingest --aws-path --files 12 --rate 0.3 --rows-per-commit 900 --lookup-seconds 600 --source-retain-seconds 120`, with nothing else on its cores. That is two commits a second, and 3% of the standard ingest's rows.
The source made 1,267 commits and 51 compactions, and expired 1,051 snapshots. No lookup failed, and all 6,566 answers were right.

| Milliseconds | Lookups | First | p50 | p90 | p99 | Slowest |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Keys | 5,943 | 1,213 | 162 | 321 | **513** | 1,004 |
| Postcodes | 595 | 1,205 | 221 | 348 | 497 | 720 |

So even this light load just misses 500 ms. A lookup after a commit needs five requests in turn, for which [we had estimated](../decisions/reads-ahead-of-the-follower.md#the-roofline) 450 to 500 ms.

## The return of the workers

The same with `--no-worker --lookup-seconds 300` and the standard rate of commits. The cores were saturated, for the first five minutes also by a compiler. The writers fell minutes behind their schedule, so we ended the run before the judge had checked the answers. Until then no lookup had failed.

| Seconds since the worker was ready | 0 | 15 | 30 | 45 | 60 | About 205 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Unsettled keys, thousands | 933 | 976 | 1,019 | 1,049 | 1,097 | 112 |
| Files in debt | 808 | 854 | 900 | 937 | 514 | 50 |
| Keys until then, p50 in ms | 450 | 424 | 382 | 454 | 374 | |
| Their p99 | 1,118 | 972 | 889 | 1,247 | 893 | |

**The table was not back to normal within 30 s.** The first debt was paid after 45 to 60 s, and nothing was settled in the first minute. The one worker had about half a core and had only just started. We did not trace it, so we cannot say how much a larger machine would cure.

## One commit of 70 million keys

`interop/bench pace --store-delay --load bulk --rows 70000000 --keys 70000000 --server-heap-mib 3072`, beside a simulation on the same cores. We stopped it at 13 GB of disk, so its report of lookups and answers was lost. These times are from the store's files.

| Seconds after the commit | Step | Written |
| ---: | --- | --- |
| 2 to 19 | The keys are copied for the record | 1.1 GB, twice |
| 23 to 77 | They are dealt to ranges | 2.2 GB |
| 81 to 267 | The ranges are settled | 2.7 GB of delete log, twice |
| From 267 | The sequencer reads that back, and makes its spare | Up to 2.7 GB |

**It was not settled after 290 s, where the goal is 120.** The longest step is spread over the workers' slots, and had about two cores here. The last is the sequencer's alone, and more workers would not shorten it. The delete log takes 38 bytes for each key, in three copies.

## 5,000 tables

`bench tables --servers 2` on a folder, at faa75eaed. Idle, the nodes took 0.17 cores and 167 requests a second to the catalog, as in the manual's run.
The busy phases say nothing of the product's pace, since builds and tests shared the cores and they need about two. They do show an overloaded server. Indexing lagged by up to 336 s, a server had 2,811 threads, and 11 commits were still not indexed two minutes after the last, which fails the benchmark. It then read all 5,000 tables, and no read was stale or wrong. This wants a run on quiet cores.

Two more runs were made on 87128ad1f, and both passed with no wrong read. On four cores of a busy machine the nodes took 3.3 of them, and a busy table was indexed in 32 s at p99. Then that commit and ef6a044d ran at the same time, once, on seven cores each:

| | Idle cores | Busy cores | After a kill | A busy table is indexed, p99 | A read, p50 |
| --- | ---: | ---: | ---: | ---: | ---: |
| ef6a044d | 0.23 | 2.4 | 2.1 | 1.7 s | 39 ms |
| 87128ad1f | 0.24 | 3.0 | 2.7 | 2.0 s | 31 ms |

Their requests were within 2% of each other when busy. So busy tables now take about a quarter more CPU, where they were meant to cost no more. We have not profiled that.

## Not run again

A catalog of 200 ms and five minutes with no worker have [earlier runs](../decisions/reads-ahead-of-the-follower.md#measured), and Delta at 67 commits a second is in the manual. Twenty minutes at 120,000 keys a second were not repeated after [the fix of cleanup](../bugs/a-long-job-kept-all-garbage.md), so only tests show its effect.
