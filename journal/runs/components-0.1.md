# Store calls and Parquet, release 0.1

These runs are of release 0.1.0 and the commits that led to its update. They describe that code, not today's.

## Cost of a call

One caller, warm page cache, ext4, MinIO 2025-01-20 on loopback, on a 32-core AMD EPYC virtual machine that was busy with
other work. Ranges span two runs. They are too short for the JIT to finish with the SDK, so MinIO's small calls read high.

| Call | Folder: p50 | Caller's CPU | MinIO: p50 | Caller's CPU |
| --- | --- | --- | --- | --- |
| Stat of an absent key | 3-5 µs | 3-5 µs | 2.4-2.5 ms | 1.3 ms |
| 16 KiB read | 10 µs | 10-11 µs | 3.1-3.2 ms | 1.1 ms |
| 4 KiB put-if-absent | 1.1-1.3 ms | 0.5-0.7 ms | 5.7-6.0 ms | 1.8-1.9 ms |
| 16 MiB put | 16-17 ms | 8-10 ms | 64-100 ms | 26-30 ms |

```sh
bin/tidemark --version && bin/test -pl store -am
java -Xms256m -Xmx256m -XX:+AlwaysPreTouch -cp 'store/target/test-classes:cli/target/lib/*' \
  io.tidemark.store.StoreTimings EMPTY_FOLDER
```

## Parquet

Work done in one second of CPU, in memory: the medians of three separate runs. These come from a 32-core AMD EPYC VM
with every core busy with other work, on Temurin 25. Narrow rows have 7 columns and 32 bytes, wide ones 30 columns and
4 KB of random bytes.

| | Per second |
| --- | --- |
| Keys, UUID text | 13.1, 13.9 and 14.4 million |
| Keys, postcodes | 22.3, 22.9 and 33.4 million |
| Rows written, narrow | 1.03, 1.05 and 1.26 million |
| Rows written, wide | 120,000, 129,000 and 132,000 |
| Rows scanned, narrow | 2.7, 2.9 and 3.0 million |
| Rows scanned, wide | 189,000, 209,000 and 213,000 |
| Single rows fetched, narrow | 1,440, 1,480 and 1,690 |
| Single rows fetched, wide | 750, 750 and 930 |

```sh
mvn -q -pl format -am test-compile dependency:build-classpath -Dmdep.outputFile=target/test-classpath
java -Xms2g -Xmx2g -XX:+UseSerialGC --enable-native-access=ALL-UNNAMED \
  -cp "format/target/classes:format/target/test-classes:$(cat format/target/test-classpath)" \
  io.tidemark.format.parquet.ParquetBenchmark
```
