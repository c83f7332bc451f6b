# The main job of 0.5.0, by turns with older versions

The code is 750b2c5e, and [the manual](../../docs/performance/build.md) has the commands. Cells give each run, in order.

## Narrow rows

The table had 200 million rows and the seed 9108. An idle AMD EPYC virtual machine of 32 cores ran the four columns by turns, three times, with MinIO in memory. Each version ran its own benchmark on fresh nodes.
In the first round each version made its files just before its run, and later rounds kept them. No checked answer was wrong.

| | c1dabe3 | 0.4.0 | 0.5.0 | 0.5.0 with no ingest |
| --- | --- | --- | --- | --- |
| Import, s | 1.13, 1.05, 1.04 | 10.45, 9.84, 9.19 | 1.64, 1.85, 1.66 | 1.61, 1.85, 1.67 |
| Both builds, s | 16.08, 11.24, 11.99 | 27.01, 27.14, 27.07 | 12.03, 9.54, 9.53 | 7.22, 7.55, 7.23 |
| **In all, s** | 17.2, 12.3, 13.0 | 37.5, 37.0, 36.3 | **13.7, 11.4, 11.2** | 8.8, 9.4, 8.9 |
| The builds' core-seconds | 220, 167, 173 | 102, 111, 101 | 128, 112, 109 | 106, 111, 106 |
| Requests meanwhile | 17,384, 16,922, 17,117 | 7,998, 8,732, 8,407 | 4,932, 4,569, 4,822 | 2,990, 2,865, 2,894 |
| Write p50 idle / building, ms | 38 / 59, 40 / 62, 48 / 57 | 32 / 31, 34 / 36, 37 / 36 | 29 / 36, 36 / 36, 30 / 35 | |
| Write p90 | 48 / 178, 51 / 127, 58 / 133 | 43 / 44, 50 / 49, 47 / 47 | 37 / 45, 53 / 52, 40 / 49 | |
| Write p99 | 60 / 247, 59 / 309, 86 / 235 | 77 / 70, 75 / 88, 80 / 84 | 84 / 103, 79 / 75, 71 / 66 | |
| Longest locked step, ms | 17, 15, 11 | 11, 9, 11 | 6, 8, 11 | 12, 13, 29 |
| Answers checked | 512, 462, 466 | 572, 571, 567 | 500, 469, 463 | 214 each |

Each p99 rests on 61 to 178 writes, so it is the slowest write or the next, and decides nothing.

## The customer's table

Another such machine ran three rounds, with the seeds 7301 to 7303. Each round had 0.4.0's nodes on 24 files, then ours, and then ours on 1,200 files. Every run that ended had no wrong answer, no failed commit and two exact indexes.

The small runs had `--files 24 --rate 0.25 --lookup-seconds 8` and one worker. The import and the following ran side by side, each with ten cores for nodes and four for MinIO.

| 24 files | 0.4.0, followed | 0.5.0, followed | 0.5.0, imported |
| --- | --- | --- | --- |
| Take-in, s | 6.5, 6.5, 7.0 | 3.3, 3.9, 4.3 | 2.1, 2.2, 2.4 |
| Both builds, s | 3.6, 3.6, 3.7 | **6.2, 5.2, 4.7** | 3.2, 2.6, 2.0 |
| The job, s | 10.2, 10.2, 10.7 | 9.5, 9.2, 9.1 | 5.4, 4.8, 4.5 |
| Core-seconds | 22, 21, 20 | 21, 21, 21 | 11, 12, 11 |
| Share read | 1.76% | 0.65% | 0.65% |
| Requests to the first files | 696 | 205 | 299, 263, 260 |
| First key lookup, s | 27.2, 24.2, 24.3 | 0.8, 1.8, 1.8 | 0.5, 0.4, 0.5 |
| Catching up at the end, s | 18.9, 16.4, 16.3 | 1.7, 1.2, 1.5 | |

0.4.0's import was stopped unfinished after 51, 61 and 62 s. On four files and a busy machine it failed after 65 s with "Cannot tell whether the commit happened", so we found no size at which it fits.
Our followed builds are slower than 0.4.0's, probably because [the backlog of deletes](../decisions/the-backlog-of-a-followed-build.md) has moved into them from the take-in.

The third round at full size met the time limit of the whole series. Its followed run had ended, but only its log was kept, which shows both indexes exact. Its import was stopped before any check. Their times are in brackets, and the manual leaves them out.

| 1,200 files | Imported | Followed |
| --- | --- | --- |
| Take-in, s | 3.8, 3.9, (2.9 for the call alone) | 6.1, 4.9, (4.5) |
| Both builds, s | 13.4, 12.1, (11.5) | 19.6, 18.8, (18.4) |
| The job, s | 17.3, 16.1 | 25.8, 23.7 |
| Core-seconds | 148, 148 | 178, 166 |
| Requests to the first files | 8,643, 8,645 | 8,191, 8,191 |
| Requests to the cluster's store | 3,413, 3,120 | 2,662, 2,671 |
| Commit p50 / p99 in the job, ms | 320 / 853, 373 / 984 | 103 / 567, 98 / 585 |
| The same afterwards | 287 / 754, 300 / 808 | 88 / 358, 81 / 445 |
| Cold key lookups, p50, ms | 269, 233 | 2,945, 3,146 |
| Cold postcode lookups, p50, ms | 638, 608 | 3,398, 3,527 |
| Longest locked step, ms | 126, 49 | 210, 254 |
| Answers checked | 434, 430 | 391, 378 |

The source's commit p99 had been 2.6 to 4.5 s. Much of that was [the benchmark's own queue](../decisions/what-slow-commits-wait-for.md#a-followed-tables-writers-waited-for-each-other), and we did not time that fix apart from the limit on requests.
The p99 is still 13 to 58% higher in the job than after it, but each rests on 80 to 169 commits. Cold lookups of the followed table are hardly better than before.

### Extrapolated to 120 TB

That is 222,000 files. The two sizes had different cores and rates of ingest, so the slope of the time is rough. Nothing ran on AWS.

| | Imported | Followed |
| --- | --- | --- |
| Each further file: requests, core-seconds, ms | 7.1, 0.116, 10 | 6.8, 0.128, 13 |
| Reads, and their price at $0.40 a million | 1.58 million, $0.63 | 1.51 million, $0.60 |
| Floor at one prefix's 5,500 reads a second | 287 s | 274 s |
| Floor on 200 cores | 129 s | 143 s |
| Six prefixes and 200 cores, by the slope of the time | 200 s | 260 s |
| The same, in proportion to the larger job | 280 s | 410 s |

The standard ingest makes 17.3 million commits a month. By the design, one of parts takes five puts: data, sidecar, slot, copy and witness. At $5 a million they cost $430, and about six reads add $40.
These runs did not count puts apart from reads, and the sum leaves out multipart uploads, maintenance and lookups.

## The rise of the write p99

The lengths were fixed beforehand, and no run was repeated. Two ran at a time on a busy machine, each with two cores for the nodes and one for the writers. MinIO had two more, but shared those three in the run with delay.
The flags were `--seed 5077 --limit 100 --window-seconds 8 --min-commits 1000000 --max-seconds N`. Narrow tables began with 8 million rows, and the wide one with 250,000 and commits of 300.

| Set-up | N | Cycles | Writes, idle / building | p50, ms | p99, ms | Rise, % | Control, % | Build over quiet |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A folder, narrow | 1,020 | 38 | 2,799 / 2,816 | 21 / 23 | 44 / 48 | 11 (-1 to 25) | -8 | 1.5 |
| MinIO, narrow | 1,200 | 34 | 3,235 / 3,353 | 32 / 34 | 64 / 73 | 15 (6 to 28) | 0 | 1.7 |
| MinIO, wide | 840 | 36 | 2,164 / 2,156 | 32 / 34 | 68 / 77 | 13 (4 to 22) | -5 | 4.0 |
| S3's delay, narrow | 1,020 | 20 | 2,597 / 2,755 | 180 / 190 | 385 / 401 | 4 (-5 to 9) | -1 | Not reached |

The first three had no wrong answer. The last met its time limit in the quiet builds, before its check of answers. The wide folder and the followed table were [not run again](customer-and-ingest-0.5.md#ingest-during-a-build).
The runs on nearby stores were still too short. If their rises are true, an interval that ends under 20% takes about 7,000 writes a side on the folder, 23,000 on MinIO and 3,400 with wide rows.

## The goals

| Goal | Result | The roofline, and what stands in the way |
| --- | --- | --- |
| The job in 12 s, or a third of 0.4.0's | Held in two runs. **Missed** in the first, with 13.7 s and 0.36. | The builds' 106 core-seconds take 6.6 s on 16 cores, and the import 1.7 s. Pauses add about 2 s. The first run used 18 core-seconds more, and we did not find why. |
| A build over a quiet one: 1.3 on a folder | **Missed** on two cores, with 1.5 | Writes fill 14% of the time and tasks pause for them, which gives 1.17. The server and upkeep share those cores. The quiet builds also have a larger, compacted table. |
| The same: 1.3 with S3's delay | **Not measured** | |
| The same: 2 on MinIO | Held for narrow rows, with 1.3 to 1.7. **Missed** for wide ones, with 4.0. | Pauses give 1.27. The wide builds took 1.9 s against 0.8 s on a table about half as large, so a time for each row probably shows fixed costs and small files. |
| The rise's interval ends under 20% | **Missed** in four set-ups of six | See above, and [what slow commits wait for](../decisions/what-slow-commits-wait-for.md). |
| A write with S3's delay: 150 ms of parts, 300 ms naming a file | **Missed** with 168 ms; held with 245 ms. Not timed again. | [The read that shows a part stored](../decisions/a-commit-in-two-round-trips.md) makes the floor about 150 ms. |
| Eight requests a file | Held at 1,200 files, with 6.8 and 7.2. At 24 files it is 8.5 to 12.5. | Five row groups and a footer make six. [The first round of tasks is not shared](../decisions/one-pass-for-several-builds.md). |
| Four times DuckDB's speed | **Missed**, with 2.5, 2.6 and 3.3 | The goal allows 49 core-seconds with no core idle, and fresh nodes used 45 to 54. Warm [sorting and merging](../decisions/covering-entries-by-field.md#what-did-nothing-for-plain-builds) need 24, and no change to their loops helped. |
| A covering index: 500 ns and 20 bytes | **Missed** with 820 ns. The postcode's 19.8 bytes held, and the key's 21.5 **missed**. Not timed again. | [The floor is 18.2 bytes, and an entry is copied eight times.](../decisions/covering-entries-by-field.md) |
| 30 billion rows | See [its own entry](scale-0.5.md). | |

The comparison with DuckDB had 100 million rows in ten of our own files, in memory, on eight cores of a busy machine. By turns, fresh nodes took 9.9, 9.5 and 7.4 s for the import and both builds, and DuckDB's two sorts 24.5, 24.8 and 24.6 s.
