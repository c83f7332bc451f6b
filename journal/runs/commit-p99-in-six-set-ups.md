# Commit p99 during a build, in six set-ups

## The plan, written before the first run

Each run takes 2,000 writes on each side and at least 20 cycles, which is the least that gives a verdict. The standard ingest makes 6.7 writes a second, so a run takes about 13 minutes, and six fill the time that we have.
No run is lengthened or repeated because of its result. The seed is 31 and the window 8 s. MinIO with narrow rows goes first, since it was the worst.

The first run was stopped after five minutes and four cycles, before it had printed any latency. With the script's 30 million rows a build took 15 to 28 s, so 20 cycles would have taken 25 minutes. Narrow tables begin with 10 million rows from here on.

## The runs

**The promise is not shown in any of them.** Each ran alone on six cores of an AMD EPYC virtual machine, with its store in memory. Other programs kept its other 26 cores overloaded, and like builds took from 14 to 65 core-seconds.
Writers had two cores. On MinIO the nodes had two and MinIO two, and on a folder the nodes had four. The other flags were those of `bench/scripts/ingest.sh`, with heaps of 3 GB for nodes. Every checked answer was right.

| Code | Set-up, first rows | Writes, idle and building | Their p99, ms | Rise, % | Control, % | Build over quiet |
| --- | --- | --- | --- | --- | --- | --- |
| a5d740c0 | MinIO, narrow, 10 million | 2,124, 2,220 | 92, 107 | 15 (-2 to 30) | -12 | 1.6 |
| a5d740c0 | Folder, narrow, 10 million | 2,039, 2,028 | 44, 50 | 13 (-3 to 25) | -3 | 1.5 |
| With rests | MinIO, wide, 500,000 | 2,066, 2,146 | 87, 97 | 12 (3 to 25) | 1 | 5.6 |
| With rests and 16068d0b | MinIO, narrow, 2 million | 3,388, 3,553 | 81, 92 | 13 (6 to 25) | 1 | 4.7 |
| With rests and 16068d0b | Folder, narrow, 10 million | 2,039, 2,058 | 40, 45 | 12 (2 to 22) | -1 | 3.0 |

"With rests" is the code of fa7ad6ff and 10fcb31c. The fourth run had a smaller table so that 20 slower cycles would fit, and still took 23 minutes. One more start failed at once on a repeated flag.
So there was no time for wide rows on a folder, the followed table or S3's delay.

## Rests

After the first run, builds on the sequencer's machine got a rest of 0.5 s in about 0.9 s while commits flow. The idea was that fewer writes meet what no stop recalls.
A rest is long beside the gap between writes on purpose. Standing still just before each expected write would suit the benchmark's evenly spaced writers and few others.

**Builds took two to three times as long, and no gain could be told from chance, so the rests of 10fcb31c were taken out again.** The code that remains was not measured. The lists of all commits say why.

- Writers of parts were 4 to 8% slower even at their tenth percentile, with rests or without. Writers that only name a file were not, with narrow rows. We take that for the index entries, which idle windows lack, and no yielding removes it.
- On MinIO the p99 is mostly set by the one writer in twenty that names a file. A side has only 100 to 180 of those, so the interval ends 12 to 15 points above the rise.
- In the fourth run, 12 of the 36 slowest writes fell in the last 7% of a build. The round of settling that follows the key's index is the suspect, since it does not rest. We did not trace it, and it is the next thing to try.

## Three times the standard ingest

The server gave no stops once writes filled half of the time. Twenty writes a second of 35 ms fill 70%, so builds did not stand still at all, and slower writes then kept it so.
The bound is now 90% unless commits mostly take over 100 ms, as at a distant store. A build still gets 15% of the time, and upkeep half.

`WritesInFlightTest` shows that cause, but we have no measure of the gain. One run of each version on seven crowded cores had writes of over 60 ms with no build, which leave no gaps under either bound.
The p99 in the build and after it was 312 and 155 ms before the change, and 159 and 177 ms with it. Above 90%, builds still do not stand still.
