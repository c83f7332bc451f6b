# The baseline

The tag `baseline` is commit `c1dabe313574573f0b99cc5e4670b814da647f91`: the first version that did the whole job. Later work
is measured against it, so the flags of `bench build` keep their meaning.

## The run that it had to pass

```sh
bin/tidemark bench job --minio --log-minio --servers 3 --workers 4 --rows 200000000 --seed 2027 \
  --cpus 12-23 --minio-cpus 24-31 --server-heap-mib 3000 --worker-heap-mib 2800 \
  --retain-seconds 30 --upkeep-seconds 30 --hold-seconds 60 --idle-seconds 30 --build-seconds 80 \
  --keys-per-second 50 --postcodes-per-second 0.5 --limit 2000 --kill sequencer,workers
```

It ran on a 32-core AMD EPYC virtual machine with JDK 25 and MinIO's files in memory. Other work kept the load average near
50 and shared these cores, so the times are upper bounds. The verdicts and sizes don't depend on that.

| Figure | Value |
| --- | --- |
| Both indexes, throttled, with two outages | 202 million rows each in 130 s and 927 core-seconds, on a retention of 30 s |
| Answers checked against the model | 2,840 lookups, 302 of them at older instants: none wrong. None scanned more than one file. |
| Full verification | both exact; 208,243,357 live rows, as in the model |
| Sequencer killed at 40% | all 1,321 acknowledged commits found; the longest commit took 1.6 s |
| All workers killed at 88% | no durable progress lost; 1.2% of the rows were sorted twice, both outages together |
| Index size | 6.5 bytes a row for the key, 2.7 for the postcode |
| Locked steps, with the log's put | plan 9.7 and 13.7 ms; final check 14.2 and 8.8 ms |
| Write p99, from due to acknowledged | 96 ms before (196 commits), 165 ms during (604, outages left out) |
| p99 of the commit call alone | 70 ms before, 69 ms during |
| Key lookups from cold caches, 50 a second | p50 115 ms, p99 1,967 ms |
| Postcode lookups, 16 of them | p50 693 ms, slowest 3,902 ms |
| Peak resident memory | 1.2 GB a server, 1.8 GB a worker |

The write p99 rose by 72%, which breaks the promise of 20%, though on too few commits and too busy a machine to say why.

Unthrottled, with no ingest and a cold worker on 8 shared cores (`bench build --quiet --cpus 0-7`, 20 million rows, folder
store, a few commits before the tag): the key index took 3.7 s (0.67 million rows a second per core) and the postcode index
2.3 s (1.07 million).

## The attempt before it

The first attempt, at a load average of up to 200, had one MinIO on four cores for log and data, and asked for 200 key
lookups a second and up to 10,000 rows a postcode. The build and both kills went well. Then two things went wrong, and the
run was stopped before its verdict.

- **Settling never caught up.** It confirmed hash hits against the real keys once for every 512,000 rows, and each time read
  from nearly every unsettled commit. One worker of four had made 144,000 small reads with the first round still unfinished.
  The tagged commit confirms once for every 512,000 *hits*.
- **Lookups saturated the store**, and their p50 was 30 s. Nothing capped the row fetches in flight across lookups, so reads of
  the log, debt and merges queued behind them, and each index grew to 195 runs. The baseline does not fix this: the run above
  asks for a quarter of the key lookups and a fifth of the rows, and has twice the cores for MinIO.
