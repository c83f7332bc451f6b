# Builds raised commit p99 on one machine

**Found by** `bench rise`, whose interval ended at 33% with a folder and at 28% with MinIO. The promise is 20%. Beside that, `bench job` on MinIO had a commit p99 of 100 to 114 ms, against 44 to 67 ms in 0.3.0.

## The runs

Each had a quiet virtual machine and `bench/scripts/ingest.sh rise narrow STORE 1 --list-commits`, with a smaller first table so that it ended within 15 minutes. The two stores ran one after the other.

| Code | Store, first rows | Commits, idle and building | Write p50, ms | Rise of the p99, % | Control, % | Build over quiet | Verdict |
| --- | --- | --- | --- | --- | --- | ---: | --- |
| Before, `dcfcb545` | Folder, 20 million | 305, 306 | 22.3, 23.1 | +4 (-11 to 37) | -4 (-12 to 9) | 1.4 | Too short, on purpose |
| | MinIO, 20 million | 303, 311 | 36.2, 36.6 | -11 (-22 to 5) | +7 (-22 to 20) | 3.0 | The same |
| With both changes | Folder, 10 million | 2,009, 2,069 | 21.6, 21.8 | **+9 (-3 to 26)** | -2 (-17 to 12) | 4.9 | Undecided |
| | MinIO, 2 million | 1,995, 2,109 | 29.0, 29.8 | **+12 (6 to 18)** | +9 (-6 to 20) | 5.2 | Too short by five commits |

The medians are those of the writers that upload parts.

## A request for each column

One writer in twenty only names a file. On MinIO those were all of the slowest commits, with calls of 68 ms against 15. Every page of a small file is now checked at its commit, and that took a request for each column. The keys then took more.
The benchmark's files are just over the 256 KiB below which a file was read whole.

`SmallFiles` gives a commit one read of each small file, up to 4 MiB in all, for both its check and its keys. `ImportTest.aCommitReadsItsSmallFileInOneRequest` fails without it.
The p99 of `bench job` fell to 71, 84 and 87 ms, beside 42, 48 and 60 for 0.3.0. We take the rest for the decoding of every page, and one more request that confirms the stored keys. Both are guards, and stay.

Our first guess was the worker's threads at normal priority. But commits of parts took 14.9 ms when idle and 14.7 ms in builds, so that was not it.

## A build on all cores

A stop takes milliseconds to reach the tasks, writers that only name files give no notice, and a build's start and end bring work that no stop holds. On the folder the p90 rose by 12% and the median by 4%.
While commits flow, the sequencer now leases builds only a quarter of the slots of a worker on its own machine. Upkeep keeps its share. The p90 then rose by 6% and the median by 1%.
`TaskBoardTest.whileCommitsFlowABuildGetsAQuarterOfTheSlotsOnTheServersMachine` fails without it.

**Cost.** On 4 cores a build under ingest takes five times as long as a quiet one. On 32 cores with MinIO it took as long as before, 11 s. Other work in the builds' lane, such as the workers' share of a large import, is held in the same way.

## What is left

The promise is still not shown with a folder, and the runs are too few to tell this change's gain from chance. At 2,000 commits a side the interval is 30 points wide, as is the control's, so such a run can show only a rise of under about 5%.
Of the 25 slowest writes during builds, six fell in the first build, when the code was cold, and most others in the last third of a build. We did not trace those.

No second attempt was made. The next step would be to let the lone slot rest between tasks, which doubles a build's time again for a gain that a run of this length cannot see.
The script's own table of 60 million rows gives longer builds, and so more commits and a narrower interval. It has not been run on this code.
