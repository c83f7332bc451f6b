# The history check, release 0.2

Each row is one run of commit `1b1e8bdd` on virtual machines with shared hosts. **None had a violation.** Earlier commits had [two](../bugs/bugs-found-by-history-check.md#findings),
and the runs with seeds 336997 and 7 repeat the ones that found them. `COPIES` stands for
`--bulk-rows 200000 --set task_rows=4194304 --set segment_rows=100000000 --set file_rows=50000 --set tail_heap_keys=20000`.

| Machines | Options | Faults | Takeovers | Commits | Scans and lookups | Counts | Plans of rows | Reads of a followed table | Builds made ready |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Eight | `record --rate 0.6 --bulk-rows 40000 --seed 64` | 40 | 29 | 4,917 | 1,880 | 67 | 115 | 0 | 57 |
| One, 8 cores | `--seconds 150 --seed 336997` | 22 | 24 | 2,349 | 1,026 | 24 | 54 | 61 | 17 |
| One, 8 cores | `--separate --workers 3 --seconds 200 --rate 0.6 --seed 61` | 31 | 23 | 2,406 | 1,741 | 43 | 66 | 177 | 27 |
| One, 6 cores | `--store folder --seconds 150 --rate 0.6 --seed 62 COPIES` | 27 | 23 | 2,699 | 2,603 | 89 | 123 | 234 | 46 |
| One, 6 cores | `--separate --store folder --seconds 150 --rate 0.6 --seed 63` | 27 | 24 | 2,262 | 2,120 | 56 | 102 | 291 | 41 |
| One, overloaded | `--workers 3 --seconds 180 --rate 0.6 --bulk-rows 40000 --seed 65` | 31 | 38 | 2,305 | 1,501 | 45 | 77 | 126 | 26 |
| One, overloaded | `--store folder --seconds 60 --rate 0.5 --seed 7 COPIES` | 9 | 7 | 1,293 | 1,461 | 48 | 70 | 146 | 26 |

The eight machines were a MinIO and the clients with three cores each, and three servers and three workers with two. For four minutes, every 6 s, one server or worker was killed, terminated,
frozen, or cut off from its peers, the store or both, for 1 to 12 s. Killed ones came back with their own disk, an old one or an empty one. Power cuts were made only with `--separate`, and no run moved a clock.

- Every run had at least two automatic key indexes become ready.
- **Reads were turned away while settling was behind**, 179 to 350 times a run with `tail_heap_keys` at 300, and never with 20,000. With seed 336997 the tail reached 7,819 keys.
- One locked step took 1.98 s, around the time that a node was cut off from the store. No other took a second.
- A worker copies only shards of over 512 KiB, which the usual settings never make. In an earlier run with `COPIES`, a histogram of a worker's heap showed such a copy. With `task_rows=131072` we saw none.
  The check itself does not report whether copies were used, and never damages one. `HashProbeTest` does.

After two later fixes that the simulation prompted, the history check passed once more on `6b5895ae`: seed 4242, MinIO, one machine, 22 faults and 2,554 commits.
