# What the fixes of 0.6.0's losses cost

The main job ran by turns with 0.6.0 (b06c6405), on an otherwise idle AMD EPYC virtual machine of 32 cores. The table had 720 of the customer's files, under the standard ingest at S3's delay. Cells give each run, in order.

```sh
TIDEMARK_JAVA_OPTS=-Xmx12g bin/tidemark bench customer --files 720 --seed SEED --workers 2 --cpus 0-17 --minio-cpus 18-23 \
  --server-heap-mib 8000 --worker-heap-mib 12000 --dir /dev/shm/run --load ingest --lookup-seconds 4 --no-verify
```

## With the log, the listings, the names of snapshots and the heap's queue

The seed was 70113. Every commit passed, and each job had 164 to 288 answers judged, with no fault. The indexes were not verified. The first run of each side was on cold memory, and ours also waited 28 s for its host, where the others waited 5 to 8 s.

| | b06c6405 | 2fa61357 |
| --- | --- | --- |
| **Followed, s** | 16.5, 11.9, 12.2 | 13.9, 12.5, 12.3 |
| Its core-seconds | 156, 121, 117 | 128, 129, 126 |
| The source's write p99 meanwhile, ms | 1,698, 863, 694 | 1,567, 1,185, 839 |
| The first lookup of a key, ms | 3,629, 1,001, 1,312 | 1,040, 2,194, 2,418 |
| **Imported, s** | 10.3, 10.1, 9.9 | 9.6, 10.2, 9.4 |
| Its core-seconds | 99, 101, 101 | 99, 98, 90 |
| Write p50 meanwhile, ms | 339, 350, 425 | 373, 361, 358 |
| Write p99 meanwhile, ms | 1,266, 1,533, 1,538 | 1,798, 1,841, 1,282 |

The times are within each other's spread. A followed job takes about 6% more core-seconds in the two warm pairs, and its first lookup was slower in both. Each p99 rests on 40 to 110 writes, so it is nearly the slowest one.
