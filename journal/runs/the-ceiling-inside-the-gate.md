# The ceiling inside the gate

With [the gate](../decisions/one-gate-for-each-endpoint.md#the-closing-runs), a build raised the p99 of a followed table's writers on a small MinIO by 35% (20 to 47). Version 0.6.0 had given 15% (2 to 40). The suspect was [the ceiling](../decisions/bursts-at-a-small-store.md) that the gate had dropped. **Putting it back did not restore the promise, so it stays out.**

## The trial

Commit 8e5e350cc, which is not on the main line, puts 0.6.0's formula into `Steering.heed`. While writers use a quick store, a worker gets one place for each two slots. That rises with the square of the store's allowed time, and ends at 16 ms. It holds for own tables too, since a `Room` does not say whose the writers are.

The plan was one run of the three near MinIO set-ups of `bench/scripts/rises.sh`, with `MAX_SECONDS=600` and seed 9501. Beside them ran two more followed tables, one with seed 9502 and one on the parent commit, 66898087e. Each had six cores of an idle AMD EPYC virtual machine of 32.

| Set-up | Ceiling | Writes | p99, ms | Rise, % | Control, % | Build over quiet |
| --- | --- | --- | --- | --- | ---: | ---: |
| Narrow | Yes | 1,477, 1,515 | 62, 68 | 9 (-2 to 34) | 0 | 2.40 |
| Wide | Yes | 1,514, 1,511 | 61, 70 | 13 (0 to 29) | 5 | 4.63 |
| Followed, seed 9501 | No | | | (24 to 64) | -12 | |
| Followed, seed 9501 | Yes | | | (16 to 75) | -4 | |
| Followed, seed 9502 | Yes | | | Lost | (-41 to 16) | |

Both own tables' answers were right. **The three followed runs were cut off by a limit of 750 s that I had set too tightly.** Each had measured its 24 cycles, and none had judged its answers or written its report. Their figures come from the last 200 bytes of each log, which is all that was kept. A followed run idles before its quiet builds, so allow it well over 150 s beyond `MAX_SECONDS`.

## What it shows

- **The followed table shows no gain.** Its interval with the ceiling covers the one without, and lies almost wholly above 20%. The gate's own trials with one place had hinted at that.
- **Own tables may gain a little.** Their rises are 4 and 5 points below the gate's closing runs, which is well within chance, and both intervals still pass 20%. They had no run without the ceiling beside them.
- **Builds probably pay for it.** They took 2.4 and 4.6 times a quiet one's time, against 1.8 to 2.0 and 2.9 to 4.0 in those closing runs.

## What is left

My guess that the ceiling alone explained the difference from 0.6.0 was not borne out. That version has never run beside the gate, and its interval overlaps all of these, so its 15% may also have been luck.
The next run should put the two side by side. If they differ, trace the gate's other changes: places for each class where each lane had one, and parts of 5 MiB.

## Beside 0.6.0

The followed set-up then ran four times side by side on an idle machine of 32 cores, twice with 0.6.0 and twice with efe3d10c1. Each had six cores of its own, `--max-seconds 290`, and the seed 9511 or 9512.

| Version | Each run's rise, % | Pooled p99, idle and building, ms | Pooled rise, % |
| --- | --- | --- | --- |
| 0.6.0 | 20 and 27 | 120 and 146 | 22 (0 to 55) |
| With the gate | 22 and 22 | 107 and 140 | 31 (10 to 46) |

About 1,550 writes a side are too few for a verdict. **They show no difference between the versions, and neither keeps the 20%.** So the 15% of 0.6.0's earlier runs is no evidence that the gate made things worse.
