# All scripts of known bugs, before 0.6.0

All 358 outside scripts and all 116 of known-bugs/ ran on faa75eaed, and as many as time allowed ran again on 87128ad1f, the candidate for the release.
They ran four to eight at a time on six cores of a busy machine. None showed a loss or a wrong answer within the [assumptions](../../docs/promises.md#assumptions).

## On faa75eaed

| Outside scripts | Count | Verdict |
| --- | ---: | --- |
| Passed unchanged | 327 | Eleven of them ran twice. Their first runs could not start processes or threads, since the machine had run out of those. |
| `caveats/04`, `06`, `09`, `30`, `33`, `37`, `clouds/01`, `02`, `06`, `core/11`, `history/08`, `index/03`, `leads/03`, `log/02`, `03`, `04`, `operator/07`, `09`, `10`, `17`, `known-27`, `outside/07`, `seeds/01`, `stores/13`, `15`, `19`, `tables/06` | 27 | [Ported](../decisions/ported-scripts.md), and every port passed. The originals send no `Tidemark-Seen`, start a node at level 3, use the log's old names, or read with no `max_lag_ms` while the store is away. The original of `log/04` was stopped by hand after nine minutes. |
| `outside/02` | 1 | It could no longer meet its fault, and had no port. It has one now, which passed. |
| `caveats/20`, `25` | 2 | Assumptions: a file is overwritten in place, and clocks stand still under `max_lag_ms`. |
| `caveats/36` | 1 | **A bug:** a large deletion ran a small heap out. It is [fixed](../bugs/checking-a-vector-held-its-rows.md) in 5e6eb232f. |

Issue 57 names 22 outside scripts of losses, wrong answers and what stops the main job. Of those, 19 passed with and without `--control`, and so did the ports of the other three. The 33 scripts of known-bugs/ that it names passed both ways too.

Of our own 116, every script that is marked as fixed passed. These 26 showed their issues, and each has its row in [the known issues](../../known-bugs/README.md):

| Kind | Scripts |
| --- | --- |
| Assumptions | `caveats/20`, `25`, `73`, `log/71`, `operator/46`, `76`, `92` |
| Faults of stock clients | `files/41`, `iceberg/32`, `40`, `42`, `93` |
| Known issues | `files/92`, `93`, `following/90`, `91`, `history/09`, `90`, `91`, `iceberg/96`, `index/90`, `journey/76`, `operator/94`, `95`, `stores/90`, `92` |

Two more had a row and did not show it. `operator/93` depends on a race, and showed in each of three more runs, so its row stays. The longest commit of `index/07` took 0.26 s, where it fails above a second, so it is now marked as fixed.

## On 87128ad1f

Nothing unexpected showed in the half hour that was left. No control ran.

- **165 outside scripts ran unchanged, and all passed.** They are the 19 of issue 57, `caveats/36`, `core/07`, ten of `defaults`, and all with no port in `assumptions`, `clouds`, `follow`, `following`, `history`, `index`, `lagging`, `lakes`, `leads`, `log`, `operator`, `outside`, `record`, `services`, `sources`, `stores` and `stress`.
- **Of our own 120, 69 ran, and 66 passed.** They include the 33 of issue 57, and every port but `stores/13`, `15`, `19` and `tables/06`. The assumptions `caveats/20` and `25` showed, and so did the known issue `caveats/97`.
- **Not run again:** the outside areas `api`, `clients`, `engines`, `files`, `iceberg`, `journey`, `load`, `spark` and `tables`, the rest of `caveats`, `core` and `defaults`, the originals of the ports, and 51 of our own.

## The main job

On 3a8d80a46, `demo` passed, and `bench customer --files 240 --load ingest` gave right answers and exact indexes both ways. The quiet load was not run. The nodes, MinIO and the writers shared the six cores, with heaps of 3,000 MiB for the server and 5,000 MiB for the worker.

| Run | The job | First lookup by key | Lookups with an error | The writers' commit p50 in the job |
| --- | ---: | ---: | ---: | ---: |
| Followed | 30.3 s | 61.6 s | 2 | 6.9 s |
| Followed again, with no verification | 27.1 s | 3.4 s | 0 | 5.4 s |
| Imported | 17.9 s | 0.45 s | 0 | 0.44 s |

**The two errors** were the store's `SlowDown` for a key set under `work/`, after six attempts. The benchmark scales S3's limit for a prefix by the cores, which gave 165 reads a second.
In the second run a dump of the server's threads showed lookups and `TwinRepair` reading key sets at once, and the log showed that warming was throttled under the same prefix. So upkeep probably used up the limit, but that is not proved. It is among the known issues.

## The changelog and the assumptions

The messages that are new since 0.5.0 were listed by a search of the sources, and compared with the changelog. Each one that refuses what 0.5.0 took has an upgrade step. The search left out short messages and those of the new commands.

The promises lacked two assumptions that the known issues already relied on: a store refuses a request an hour after its signature, and a source does not lose a commit just as the sequencer fails. Both came with fixes after 0.5.0, so the list has grown by two, where it was meant not to grow.
