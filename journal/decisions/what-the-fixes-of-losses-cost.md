# What the fixes of losses cost

The last round of guards was never timed on the main job, and made an import ten times as slow. So these fixes (footers only, twins of deletes, a second witness, the census) were timed together against 0.4.0, by turns, on an idle AMD EPYC machine of 32 cores.

```sh
bin/tidemark bench build --minio --together --rows 100000000 --seed 9301 --workers 2 --cpus 0-15 --minio-cpus 16-23 \
  --server-heap-mib 6000 --worker-heap-mib 10000 --dir /dev/shm
```

The seeds were 9301 to 9303, under the standard ingest.

| | 0.4.0 | f4beab79 |
| --- | --- | --- |
| Import, s | 7.6, 6.8, 6.1 | 0.93, 1.05, 0.96 |
| Both builds, s | 25.1, 15.0, 16.3 | 16.5, 15.6, 16.4 |
| Write p50 during the builds, ms | 66, 36, 39 | 34, 37, 34 |
| Write p99 during the builds, ms | 118, 66, 70 | 73, 69, 81 |

The import is seven times as fast. The builds and the writes show no change, and 0.4.0's first run was slow throughout. Each p99 rests on about a hundred writes, so it is only a hint. The fixes were not timed one by one.
