# The long checks, release 0.1

These runs are of release 0.1.0 and the commits that led to its update. They describe that code, not today's.

Each is one run of commit `249fc8f`, on AMD EPYC virtual machines whose hosts were shared. **The history check passed on one machine and on separate ones.
The failover check failed: commits resumed in time and no answer was wrong, but lookups paused for too long.**
[The journal](../bugs/bugs-found-by-history-check.md) has the failures of earlier commits.

## On separate machines

Eleven machines: five workers of one core, two cores each for three servers, a MinIO for the data and a MinIO for the log and the uploads, and three for
`bin/check-history record --rate 0.6` and its Java writer. The last three were spared, but for the MinIOs' network. Faults were scheduled from outside, one at a
time and about 1.5 s apart, in three spells of four minutes. They lasted up to about 5 s, plus any restart. A twelfth machine ran a second cluster, of two
nodes and a Java writer on a folder store.

| Store | Faults | Takeovers | Commits | Scans and lookups | Builds made ready | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| MinIO | 105: 22 power cuts, a worker's machine lost for good, and partitions, freezes and a slow, lossy store | 49 | 16,111 | 26,017 | 185 | 0 |
| Folder | 21 power cuts that dropped the store's unsynced writes, some during a restart | 22 | 10,332 | 14,842 | 144 | 0 |

The longest locked step took 1.02 s on MinIO, and 0.51 s on the folder. Each worker read 2.8 to 3.4 MB of pieces from its peers.

## On one machine

They ran two at a time, on 8 cores. None had a violation.

| Options of `bin/check-history` | Faults | Takeovers | Commits | Of those, first unknown | Scans and lookups | Builds made ready |
| --- | --- | --- | --- | --- | --- | --- |
| `--separate --workers 3 --seconds 600 --rate 0.6 --seed 51` | 58 | 33 | 2,979 | 590 | 2,325 | 36 |
| `--faketime LIBRARY --fault clock-jump --fault kill --fault freeze --fault terminate --seconds 300 --rate 0.6 --seed 52` | 20 | 19 | 1,631 | 411 | 1,301 | 34 |
| `--workers 3 --seconds 400 --rate 0.6 --seed 53 --lull 130` | 33 | 25 | 2,213 | 491 | 1,858 | 40 |
| `--separate --store folder --workers 3 --seconds 300 --seed 54` | 41 | 33 | 3,661 | 410 | 5,819 | 42 |
| `--workers 4 --fault kill-worker --fault freeze-worker --fault cut-worker --seconds 200 --rate 0.6 --seed 55` | 28 | 1 | 1,607 | 36 | 1,836 | 23 |

The Java writer made 30 to 38% of the commits. Under faults, 63 to 77% of the lookups scanned no file, and with the debt paid all did so. Every worker read
pieces from its peers, and 40 of the finished builds had had a worker harmed after their first piece. **Six locked steps took over a second**: four, of up to 4.5 s,
while a fault held back store calls, and two, of 1.1 and 1.3 s, while nodes were being restarted on those cores.

## Failover at peak load

[`bin/check-history failover --seed 12`](../../docs/history-check.md), on twenty machines that talk through tunnels: four servers and the
benchmark with 8 cores each, four workers with 4, and eleven MinIOs with 2. One held the log, four the data and six the uploads, where the benchmark's
`--incoming` also pointed. `bench/scripts/machines.sh` started the nodes. The table grew from 20 to 313 million rows, and the
writers made 64 to 70 commits a second during the faults. Such machines vary in speed by up to a factor of two.

| Sequencer | Faults | Commits paused: median | Worst | Lookups on other servers paused: median | Worst | Over their limit of 1 s |
| --- | --- | --- | --- | --- | --- | --- |
| Killed for 4 s | 11 | 1.39 s | 1.95 s | 1.25 s | **10.9 s** | 8 times |
| Frozen for 8 s | 12 | 1.76 s | 2.15 s | 0.67 s | **8.7 s** | 5 times |

- None of the 112,831 answers that the benchmark checked was wrong, and no write failed. **49 lookups failed** as `expired`: the table retains 60 s.
- **Settling did not keep up** with a takeover every 20 s. The unsettled keys grew to 279 million, and a killed server gave no answer for up to 100 s.
  So after the first kill only one or two of the other three were serving at most faults.
- **Lookups and writes were slow.** Key lookups took 185 ms at the median and 19 s at p99, postcode lookups 20 s and 217 s, and writes 205 ms and 6.4 s.
  These clients also call the harmed server.
- **The check fails when one store's machine is slow.** One upload MinIO was about 90% busy in both samples, and its host took 15% of its time. Uploads are spread by
  hash, so all upkeep needs that store. It is the likely cause, and was not isolated.
- It has passed, narrowly, on other machines of these sizes, at `2a92afc`. That code fails in the same way beside a slow store, and three servers
  were never enough. [The journal](../decisions/failover-at-peak-load.md) has all the runs.

## The simulation

Seeds 600,000 to 699,999 pass on commit `249fc8f`, in five runs of `bin/simulate --first N --seeds 20000`. That is 1,084
simulated hours. Each run took 4 to 6 minutes on 8 cores of an AMD EPYC virtual machine, at 7.2 to 9.8 seeds a core-second.
