# Commit p99 during a build, with the log by terms

## The plan, written before the first run

One run of 2,000 writes a side takes 13 minutes, and its interval is about 25 points wide. So `bench/scripts/rises.sh` runs the six set-ups side by side on a machine of 32 cores that does nothing else, twice, with seeds 31 and 32.
Each run stops at 2,000 writes on each side and 20 cycles, or begins no cycle after 700 s. The verdict is that of both runs' cycles together, from `rises.py`. No run is lengthened, repeated or left out because of its result.

## The runs

The code was 90118ca7, and the machine an AMD EPYC virtual one with the stores in memory. All twelve runs ended by their time, just short of 2,000 writes or further, so none has a verdict of its own. Pairs are idle and building.

| Set-up | Seed | Writes | p99, ms | Rise, % | Control, % | Build over quiet | Longest lock, ms |
| --- | --- | --- | --- | --- | ---: | ---: | ---: |
| Folder, narrow | 31 | 1,914, 1,957 | 35, 34 | -3 (-23 to 5) | 17 | 1.47 | 9 |
| | 32 | 1,885, 1,924 | 33, 36 | 7 (2 to 15) | 4 | 1.43 | 14 |
| Folder, wide | 31 | 1,890, 1,885 | 37, 38 | 4 (-2 to 11) | -2 | 0.89 | 14 |
| | 32 | 1,885, 1,861 | 35, 37 | 6 (-7 to 18) | 5 | 1.20 | 10 |
| MinIO, narrow | 31 | 1,755, 1,797 | 60, 62 | 3 (-5 to 21) | -3 | 1.88 | 17 |
| | 32 | 1,884, 1,915 | 62, 70 | 14 (-1 to 36) | 4 | 1.76 | 42 |
| MinIO, wide | 31 | 1,781, 1,774 | 65, 72 | 11 (-1 to 26) | -5 | 2.93 | 22 |
| | 32 | 1,783, 1,781 | 65, 68 | 5 (-5 to 16) | -4 | 2.45 | 32 |
| MinIO, delayed | 31 | 1,415, 1,459 | 455, 536 | 18 (5 to 27) | -6 | 1.76 | 435 |
| | 32 | 1,502, 1,536 | 473, 523 | 11 (4 to 18) | 12 | 1.69 | 224 |
| MinIO, followed | 31 | 1,950, 1,967 | 101, 146 | 45 (31 to 56) | 0 | 1.35 | 22 |
| | 32 | 1,959, 1,982 | 109, 134 | 23 (12 to 34) | 6 | 1.25 | 18 |

[The manual](../../docs/performance/build.md#ingest-during-a-build) has the pooled figures. Only the two set-ups on a folder meet both the promise and the limit of 1.5 on the build's time.

**The judge found faults in both followed runs,** and in no other. We printed only its verdict, and the reports went with the machine. That was a mistake: print `first_faults` too.
A run of two minutes on a million rows then gave one fault: "The key index still lacks files after ingest", with 66 of 355 lookups reading up to three files directly. That is no wrong row. The run was ended before its rows were judged.
We suspect `Trial.drain`. It takes a fresh lookup to mean that the log has the source's last snapshots, but an overlay now answers that, so `debt_files` can be zero too early. Whether the long runs had only this fault is not known.

## Where the slow writes are

Nothing was changed after these runs, so this is all that is known.

- **Followed.** The whole distribution moves, from 73 to 83 ms at the median and from 88 to 104 at p90, and the slowest writes are spread evenly over a build. Those writers never call Tidemark, so no task stands still for them. All that they share with it is MinIO's two cores and the machine.
- **Delayed.** The median moves from 224 to 268 ms, which is more than the p99 does. Tasks do not stand still for writes that overlap, and here the nodes had two cores and MinIO one.
- **MinIO, narrow.** The commit call of the slowest 2% took 37 ms on both sides, so the rise is in the upload before it. A third of them fell in the last fifth of a build.

## The failover check

It ran on the same machine and code, on both stores at once.

| Store | Cores | Load | Faults | Longest pause of commits and of lookups, s | Verdict |
| --- | ---: | --- | ---: | --- | --- |
| A folder in memory | 22 | Unchanged, ten times the ingest | 23 | 2.35, 0.45 | **Passed** |
| One MinIO on a virtual disk | 10, with MinIO's | `--rate 2` | 19 | 4.99, 2.83 | **Failed** |

On MinIO the first six pauses were under 2.5 s, and five of the later ones over 3 s. The cluster was overloaded: the median write took 0.5 s, the servers called the store slow 30 times, and lookups outlasted the retention, so the benchmark failed too.
That does not show that the log is blameless. The passes on S3 stores had 19 machines, and that run has not been repeated. The check harms one server of three, and never slows one.

On the folder the servers logged eight times that a worker's output was missing, and set the worker aside once. No call failed. We did not find out why.
