# The runs at scale for 0.5

## The questions, written before any machine was started

1. **Is a build by 1,000 worker processes as quick as one by 100, and do the store's requests grow only in step with them?** One machine cannot say. A small worker takes 160 MB when idle and up to 710 MB at work, so 125 GB hold under 200 of them.
   Memory sets the size: 28 machines of 32 GiB hold 36 workers each. With 24 small stores, a store for the log, two servers and a driver, that is 56 machines and 288 cores.
2. **Are 30 billion rows imported and indexed twice within 200 s on 200 worker cores, under ingest, with both indexes verified? Does a crash at 90% add under 30 s?** The table, its pieces and its indexes take 1.5 TB, and one machine here has 70 GB free.
   A borrowed machine has 32 GiB of disk, and disk and network come by the machine. So it takes 84 data stores of 2 cores, beside the 100 workers that the goal names: 193 machines and 394 cores.

## A thousand workers: the goal is missed

Both indexes were built together on a billion narrow rows in 7,630 files, with no ingest. The workers had one slot each and shared 224 cores. The 900 others were frozen while 100 worked.
The machines' network is a tunnel that uses their own cores. The cluster was held for 18 minutes, which is 87 core-hours. Every checked answer was right.

| In this order | Builds, s | Core-seconds | Store requests in the last | GB from peers in the last |
| --- | --- | --- | --- | --- |
| 1,000 with 512 MiB and the usual compilers | 113, and then 97 | 17,179 in the first | | |
| 1,000 with 768 MiB and only the quick compiler | 84 cold, 46.0 | 8,547, 4,653 | 35,059 | 24.5 |
| 100 of the same | 18.1, 16.4, 17.7 | 1,041, 822, 796 | 27,401 | 10.5 |
| The 1,000 again | 44.0, 37.5 | 4,501, 3,376 | 29,970 | 23.5 |

Requests grew by 9 to 28% for ten times the workers, so that half holds. The time did not. We had expected 15 s for both sizes, which is what the stores need for 44 GB.

- **Each process pays for its own warming up.** The first build cost 17 core-seconds a worker, where the work itself is 0.8 a worker. The cost was still falling after four builds. Processes that share 224 cores make this worse than machines would.
- **Most merges ran twice.** Peers sent 23.5 GB of pieces that take 10.5. All merges begin in one wave, so the first that end are the quickest, the rest look slow beside them, and 700 idle slots take copies at once.
  Now at most an eighth of a group has copies, until a task has run for a minute. That was not timed with 1,000 workers, since it cannot close a gap of four times the CPU.
- **A merge asks up to 512 keepers and not 100,** mostly on new connections. The first 5% were merged after 7 to 13 s, against 2. A shuffle in two levels would bound that, and was not built.
- **A thousand slots overrun 24 small MinIOs,** which answered "reduce your request rate". 86 times a sound worker was set aside for 10 s for that.
- **512 MiB is too little for a worker in such a build.** 16 tasks ran out of heap, and others did them again. None did with 768 MiB.

## Thirty billion rows: 171 s

The code was 7c74edd6, on the 193 AMD EPYC machines above. The table had 228,882 narrow files, and the standard ingest ran throughout, with lookups beside it. Each column is one run.

| | No crash | A crash |
| --- | --- | --- |
| Import, s | 32.4 | 44.9 |
| Both builds, s | 138.3 | 175.1 |
| Of that, the sort, s | 78 | 104 |
| **The job, s** | **170.7** | **220.0** |
| From 65% merged until ready, s | 14.7 | 23.5 |
| The postcode's index | Exact | Exact |
| The key's index | Exact | **Not seen** |
| Answers checked against the model | 6,947, none wrong | **Not seen** |

The first run took 14,398 core-seconds and 858,486 store requests, and its indexes have 4.57 bytes a row. The two verifications ran side by side, in 297 and 457 s.
All 4,731 commits passed. Their p99 went from 134.5 to 153.7 ms, which is 14% but rests on only 294 and 904 writes. Key lookups had a p50 of 96 ms and a p99 of 651 ms while cold, and then 41 and 145 ms.

The crash killed the sequencer and froze ten workers when 65% was merged, which is about 90% of the job's time. The slowest commit then took **5.3 s, where failover promises 3 s** on stores with room to spare. We did not find out why.
The second run was 49 s longer, but 39 s of that were lost in the import and the sort, before any fault. We do not know the cause of that either. So the crash cost 9 s if one counts from the fault, and the goal of 30 s is not shown by the totals.

The machine that steered the run was shut down while the last verification was under way, and the logs of both runs went with it. These figures were noted as they came. Nobody saw the second run's final check, nor the servers' own confirmation of the kill.
We did not borrow the machines again for that. The lesson is to commit each figure as soon as it is read.
