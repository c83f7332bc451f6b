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

## With the testers' fixes too

This had 240 files, the seed 70291 and six seconds of lookups, and verified both indexes. Every commit passed, and each job had 145 to 239 answers judged, with no fault. No run waited over 11 s for its host.

| | b06c6405 | 79b93af4 |
| --- | --- | --- |
| **Followed, s** | 10.0, 9.4, 9.3 | 9.9, 8.6, 8.7 |
| Its core-seconds | 80, 77, 71 | 78, 72, 69 |
| The source's write p99 meanwhile, ms | 1,306, 998, 949 | 1,084, 797, 810 |
| The first lookup of a key, ms | 2,227, 1,684, 2,005 | 1,809, 1,498, 1,435 |
| Later lookups' p50, ms | 375, 293, 275 | 340, 294, 363 |
| **Imported, s** | 6.3, 7.0, 6.5 | 6.5, 6.1, 6.4 |
| Its core-seconds | 52, 53, 52 | 52, 50, 48 |
| Write p50 meanwhile, ms | 336, 413, 385 | 378, 354, 422 |
| Write p99 meanwhile, ms | 1,414, 1,773, 1,606 | 1,631, 1,134, 1,563 |

**The fixes cost the main job nothing that these runs can show.** The slower first lookup of the first series did not come again. Ours had the quieter host in two pairs, so we claim no gain.

Neither series lists over 1,000 files, so they say nothing of the new listing's speed on a real store. Backups between buckets, commits on SeaweedFS, sorts on small heaps and the engines' doubted bounds were not timed.
