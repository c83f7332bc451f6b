# Figures from before 0.5.0

The manual had these sections until it was cut to the figures of the present release. Most were measured on 0.3.0 or earlier, and "the previous release" in them is 0.1.
The `fresh` lookups, the mapped files and the sizes of covering indexes are newer, and are still in the manual.

## What the guards cost

Most of those pages were measured on release 0.3.0 or earlier. This table compares 0.3.0 with 0.4.0's checks of files, outputs and log slots. It gives three runs of each, by turns, on an AMD EPYC virtual machine with 32 cores:

```sh
bin/tidemark bench job --minio --rows 20000000 --warm-seconds 10 --idle-seconds 25 --lookup-seconds 15 \
  --hold-seconds 5 --no-verify --server-heap-mib 4000 --worker-heap-mib 8000
```

| | 0.3.0 | 0.4.0 |
| --- | --- | --- |
| Import, s | 0.3, 0.2, 0.2 | 2.8, 3.1, 2.5 |
| Commit call p99 with no build, ms | 76, 100, 71 | 96, 276, 95 |
| Commit call p99 during the builds, ms | 76, 247, 80 | 99, 148, 103 |
| Key lookup p50, ms | 14.5, 939, 10.9 | 13.6, 22.3, 13.1 |
| Key lookup p99, ms | 45, 3,436, 42 | 41, 150, 46 |
| Both builds, s † | 8.3, 9.2, 9.9 | 10.7, 11.8, 12.3 |
| Commit call p50 with no build, ms † | 16.1, 16.3, 17.9 | 15.9, 16.1, 16.2 |

Other tenants took the host's cores during the second run of each. The rows marked † are from other runs, before reads looked at the log's witness.

An import of 0.4.0 read every text column. Each commit p99 rests on under 200 commits. The slowest commits are those that name a file, since the server decodes every page of a small one.

## Build speed

A build is timed from the request until the index is ready, with all merging done. No ingest runs here. A build yields to ingest, so under load it is slower.

Each cell gives seconds, as the median and range of three runs. *First* is a fresh cluster's first build of that index, and *later* is its second.
DuckDB 1.5 only sorts the column of the same files, with file and row numbers, into a zstd Parquet file.

| Rows | Files | Store | `shipment_id`: first | later | DuckDB | `recipient_postcode`: first | later | DuckDB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 100 million | 10 by Spark | Disk | 3.1 (2.6-3.3) | 2.6 (2.1-2.7) | 14.3 (13.2-14.4) | 2.7 (2.3-3.1) | 2.1 (1.7-2.1) | 12.1 (11.9-14.2) |
| 100 million | 10 by pyarrow | Disk | 3.2 (2.9-3.4) | 2.5 (2.3-2.5) | 14.9 (11.4-16.9) | 2.6 (2.5-2.7) | 1.8 (1.7-1.9) | 11.9 (9.5-16.1) |
| 100 million | 10 by DuckDB | Disk | 2.9 (2.8-3.1) | 2.2 (2.0-2.4) | 10.9 (10.8-13.5) | 2.4 (2.3-2.6) | 1.7 (1.6-1.9) | 10.3 (9.6-12.2) |
| 100 million | 763 by Tidemark | Memory | 2.6 (2.6-2.9) | 2.1 (1.8-2.1) | | 2.2 (2.0-2.4) | 1.8 (1.7-1.8) | |
| 2.1 million wide | 16 by Spark | Disk, with S3's delay | 1.1 (1.0-1.3) | 1.0 (1.0-1.2) | | 1.1 (1.0-1.1) | 0.8 (0.8-1.2) | |
| 2.1 million wide | 16 by Tidemark | Disk, with S3's delay | 1.3 (1.2-1.5) | 1.1 (0.8-1.2) | | 1.1 (1.0-1.2) | 0.9 (0.9-1.2) | |

The goal is four times DuckDB's speed. By the medians, later builds reach 5.0 to 6.8 times and first builds 4.3 to 4.7, but **a first build of the key on DuckDB's files misses it**, at 3.7.
The limit is the CPU, and a cold worker needs 2 to 6 core-seconds more than a warm one, for compiling and for fresh memory. On a virtual machine that was slow to hand out memory, three first builds at once took 10 to 12 s.

### Method

One server and one worker share 8 cores of an otherwise idle 32-core AMD EPYC virtual machine with JDK 25. They and DuckDB ran on those cores by turns, after one run that is not counted.
Machines of that kind differ by up to twofold. The tables are the narrow and the wide one, and their files are in memory. Other writers use their defaults. Lookups after each build were checked against the model.

```sh
table='--rows 100000000 --rows-per-file 10000000'
bin/tidemark bench generate $table --data /dev/shm/own
bench/scripts/rewrite.py spark /dev/shm/own /dev/shm/spark    # or pyarrow or duckdb, which Python must have
bench/scripts/builds.py $table --data /dev/shm/spark --dir /var/tmp --cpus 0-7 --repeats 2 --checks 20
TMPDIR=/var/tmp taskset -c 0-7 bench/scripts/peers.py --repeats 1 /dev/shm/spark/narrow-*
```

The wide rows use `--table wide --rows 2097152`, and build with `--store-delay --slots 16 --worker-heap-mib 14400`. That adds 30 ms to each request, with a p99 of 150, but does not limit bandwidth.
`SmallRunBenchmark` times the sorting of one commit's entries. Run it as `ParquetBenchmark` is run, with the class `io.tidemark.format.run.SmallRunBenchmark`.

[The journal](builds-by-turns.md) has every run, with small tables and older versions. Hudi, MinIO, other kinds of key, bytes read and memory were last measured [for release 0.1](build-0.1.md). Scale has builds on many machines.

## Scale

The table has 30 billion narrow rows in 228,882 files, and 200 writers commit throughout the builds. There were two runs on the same machines. In the second, ten workers froze and the sequencer
was killed 165 s into the builds, with 85% of the entries merged. Both predate the workers' limit on long queues at stores. Nothing has run on S3 itself.

| Figure | Undisturbed | With faults | Goal |
| --- | --- | --- | --- |
| Import | 27.4 s | 17.8 s | |
| Both indexes at once, each ending as one run | 184.9 s | 181.8 s | |
| **The whole job** | **212 s** | **200 s** | 200 s, or 70% of the roofline; with faults at most 30 s more |
| The stores' roofline of 152 s, as a share of that | 72% | 76% | |
| Write p99 before and during the builds | 105 and 93 ms | 95 and 168 ms | Under 20% more, with no fault |
| Writes timed before and during them | 294 and 1,208 | 98 and 1,188 | |
| Longest write | 0.14 s | 1.4 s | |
| Longest locked step | 31 ms | 37 ms | 50 ms |
| Verifying both in full, at once: the postcode; the key | Not run | 304 s; 484 s. Both were exact. | |

The undisturbed job **misses 200 s**, and meets the goal by the roofline. The faults cost about 8 s, in a run that was quicker until then.
A verification right after a build first waits for settling, which was 140 s of those times. Neither run compared its lookups with the model: the first was stopped after its builds, and the second later lost a store.

| The undisturbed builds | Measured |
| --- | --- |
| The key index; the postcode index | 195 GB; 79 GB |
| Store traffic | 1.2 million requests, 756 GB read, 574 GB written |
| Read from other workers | 305 GB |
| The nodes' CPU | 16,500 core-seconds, 174 of them on servers |

[The journal](../decisions/faults-at-full-size.md) has each phase and its limit.

Three billion rows took 81 s on 100 machines, 60 of them workers of one core. **No build has had 1,000 worker processes.**
On three shared cores, [500 warm workers were no slower than 100](../decisions/what-grew-with-the-workers.md).

### Method

The stores need 1.5 TB. There are 84 MinIOs for data, four for uploads, one for the log and 100 fresh workers, all of 2 cores. Three servers and the writers have 4 cores each. These virtual machines share
hosts, differ in speed by a factor of two, and spend about a third of their CPU on network tunnels. The writers run for up to 60 s between the import and the builds, which is not counted.
The [roofline](../decisions/one-run-by-key.md#the-roofline) divides the job's requests and bytes by the stores' rates, which were measured on an earlier set of such machines.

Every machine runs its part with the same addresses:

```sh
m="bench/scripts/machines.sh --log log:9000 --stores s1:9000,s2:9000 --uploads u1:9000 --servers a:7420 --workers w1:7420,w2:7420"
$m touch                                               # on every machine
$m store s1:9000 /var/tmp/minio                        # on each store
$m generate --rows 30000000000 --shards 84 --shard 0   # on each data store, with its own shard
$m stores --rows 30000000000 --start-at UNIX_TIME      # on each worker, for the roofline
$m server a:7420 --level-delay-seconds 10
$m worker w1:7420 --index-copy-mib 18000
$m full-size --rows 30000000000 --cores 200 --untimed-seconds 15 --idle-seconds 45 --postcodes-per-second 0
```

## Settling and other maintenance

The narrow table has both indexes and takes the standard ingest, 60,000 keys a second. The figures for each key count all that servers and workers do: commits, settling, merges, folding, compaction and cleanup.
*Standing* leaves out what an import and a build cause once, which is taking digests and counting duplicate keys. Each column is one run on shared virtual machines with MinIO, and every answer was checked.

| Rows | 300 million | 3 billion | 30 billion, on release 0.2.0 |
| --- | ---: | ---: | ---: |
| Seconds measured | 240 | 240 | 1,200 |
| Store bytes for each key: standing; all | 415; 471 | 425; 525 | 728 in all |
| Requests for 1,000 keys: standing; all | 1.67; 1.71 | 1.71; 5.12 | 3.0 in all |
| CPU for each key, µs: standing; all | 11.6; 11.8 | 11.7; 16.0 | 46 in all |
| Most unsettled keys, millions | 0.26 | 0.22 | 0.7 |
| Index reads for a key lookup | 1.1 | 1.0 | 5.3 |
| Cold key lookups: p50 and p99, ms | 31 and 85 | 35 and 100 | 2,110 and 15,800 |
| Counting a postcode: rows; data reads; p50, ms | 2,970; 37; 240 | 4,530; 25; 155 | 7,080; 3,190; 2,720 |

The standing costs grow by 2% over tenfold rows, where the goal allows 50%. The count of duplicates was still running in the window at 3 billion rows, and tripled its requests.
At 30 billion rows, 20 million keys cost 15 GB and 59,000 requests, which meets the goal of a tenth of 0.1's.

The other goals are 3 index reads and 150 ms at p99 for a cold key lookup, and 0.5 s for a count. They are met at 3 billion rows, although the first count took 1.5 s.
**At 30 billion rows 0.2.0 missed them, and today's code has not been measured there.** Tenfold ingest has run only in the failover check, on up to 250 million rows and 16 cores of workers.

### Method

The first two columns had the same machines: eight MinIOs of 2 cores, one server and two workers of 8, and the writers on 4. The third had those of the full-size run, with 16 workers of 2 cores.
The time after the builds, in which workers copy the key index, is left out. Cold lookups are the first that the servers get, at 100 uniform keys a second.

Start the machines as for that run, with `--index-copy-mib 18000` on each worker. `$m` is `machines.sh` with their addresses.

```sh
small="--seed 31 --seconds 240 --uniform-keys --postcodes-per-second 0 --keys-per-second 100 --lookup-seconds 15 --counts 10"
$m upkeep $small --rows 300000000 --warm-seconds 60 --counted-rank 7300
$m upkeep $small --rows 3000000000 --warm-seconds 150 --counted-rank 73000
$m full-size --seed 77 --rows 30000000000 --cores 200 --limit 100 --unverified --untimed-seconds 15 --idle-seconds 30 \
  --upkeep-workers 16 --warm-seconds 150 --seconds 1200 --postcodes-per-second 0 --keys-per-second 100
```

On one machine, `bin/tidemark bench growth --rows 300000000` prints the same measures for those rows and a tenth of them.

## Lookup performance

Times are milliseconds, as ranges over the windows of one run, or over three runs of `fresh`.

| Experiment | Lookups | p50 | p99 | Goal |
| --- | --- | ---: | ---: | --- |
| `billion`: 1 billion narrow rows | 5,000 keys a second | 1.1 to 1.5 | 4.2 to 6.8 | p99 under 10 |
| `billion` | Postcodes, up to 10,000 rows | 64 to 329 | at most 1,187 | Under 2,000 |
| `wide`: 12 million rows of 4 KB | 5,000 keys a second | 2.0 | 9.2 | p99 under 50 |
| `delay`: 100 million rows, cold, with S3's delay | 100 keys a second | 156 to 163 | 355 to 370 | p99 under 500 |
| `hot-key`: a key with 100,000 versions | One at a time | 2.6 to 6.0 | 5.1 to 9.5 | |
| `fresh`: 10 million rows, covered, with S3's delay | 10,000 hot keys a second | 1.8 to 1.9 | 7.1 to 8.7 | p99 under 10 |
| `fresh`, around settling and compaction | 10,000 uniform keys a second | 2.5 to 5.2 | 160 to 1,303 | p99 under 10: **missed** |
| `fresh` | 60 batches of 1,000 keys a second | 25 to 28 | 75 to 79 | |

In `fresh`, 2,000 callers got 19,000 to 22,000 answers a second, or about 2,600 for each busy core. When the sequencer was killed, the slowest lookup took 1.0 to 1.4 s.

`bench/scripts/lookups.sh EXPERIMENT` has each command. They ran on an idle AMD EPYC virtual machine with 32 vCPUs. `billion`, `wide` and `fresh` have three servers of 4 vCPUs and a worker of 6, and `delay` has 8 vCPUs in all.
The store was a folder in memory. All but `hot-key` ran under the standard ingest, and no answer was wrong.
The journal has [the windows](lookups-and-builds-0.3.md#the-lookup-experiments), and [for release 0.1](lookups-0.1.md) a soak of 140,000 commits and a comparison with Hudi.

### Other writers' files

These are medians of three runs on one mapped wide file of 131,072 rows in a folder, as `bench/scripts/rewrite.py` writes it. One client asked for Arrow, on three cores of a busy Intel Xeon virtual machine.

| Writer | A key | 1,000 keys | A postcode of 657 rows |
| --- | ---: | ---: | ---: |
| Spark | 1.8 | 142 | 84 |
| pyarrow | 1.5 | 114 | 67 |
| DuckDB | 1.5 | 117 | 59 |
| Lance 12.0 on its own copy, inside the client | 2.9 | 316 | 212 |

## Covering indexes

Both covering indexes include the status and time. The table has 302 million rows in Spark's files, and takes writes throughout.

| Covered lookup | p50, ms | p99, ms | Against the goal |
| --- | ---: | ---: | --- |
| Own table, 10,600 rows | 26 to 37 | 40 to 59, once 646 | Under 100 ms at p90, and at p99 in 7 of 8 windows |
| Own table, a key | 1.7 to 2.4 | 3.2 to 6.8 | Met in all 8 |
| Followed table, 10,400 rows | 38 to 52 | 120 to 141 | Under 100 ms at p90, **but not at p99** |
| Followed table, a key | 19 to 20 | 87 to 132 | **Missed.** It waits for the source's catalog. |
| Followed with `max_lag_ms` or at a named snapshot, 10,400 rows | 29 to 32 | 36 to 53 | Met in all 6 |
| The same, a key | 1.2 to 1.7 | 3.0 to 4.7, once 106 | Under 10 ms in 5 of 6 |
| 30 million rows in pyarrow's or DuckDB's files, 11,500 rows † | 27 to 38 | 35 to 113 | Under 100 ms in 5 of 6 |
| The same, a key † | 1.2 to 1.7 | 3.0 to 6.3 | Met |

The ranges are over the windows of one run of `interop/bench covered`, on 16 AMD EPYC vCPUs and a folder store. Each window has 100 large lookups or 5,000 of keys, and half of an own table's read older instants.
The followed table's source took one commit a second. All 107,000 answers were right. † marks runs on a busy machine.

### What included columns cost

Here the covering index on the key also includes the postcode.

| Figure | Plain indexes | Covering indexes |
| --- | ---: | ---: |
| Nanoseconds of CPU to build a row: key; postcode † | About 150 each | 820; 810 |
| Bytes a row: key; postcode | 6.5; 2.8 | 21.5; 19.8 |
| Writing and committing 9,000 rows: p50 | 16 to 19 ms | 21 to 27 ms |

The table itself takes 31 bytes a row. The builds are from `bench build --quiet` on four Intel Xeon cores, and **miss the goal of 500 ns**. [The journal](../decisions/covering-entries-by-field.md) has the sizes of other kinds of values.

**Large lookups slow commits.** In `bench analyst`, a stream of covered ones raised the p99 of writes by 10% on a folder (95% interval: 5 to 20%). Uncovered ones raised it by 73% on one MinIO (48 to 98%), from 66 to 114 ms.
Each is one run on 4 vCPUs with 1,700 writes a side, which the benchmark calls too short for a verdict.

## Performance with Iceberg clients

Spark wrote 302 million rows in 2,304 files (13 GB) as an Iceberg table with a partition for each of 32 days. Eight files have wide rows.
The same files are read as that table, through its follower, and as our own keyed table. The postcode index covers no column.
Both tables take 9,000 rows a second, and every answer is compared across the three.

```sh
interop/bench sql --dir /var/tmp/run --data /var/tmp/data --seed 97 --queries 2 --seconds 60
```

Spark 4.1.4 (`local[8]`), PyIceberg 0.11.1, one server and two workers shared 16 AMD EPYC vCPUs, with a folder store in the page cache.
The tables take turns, after warming up. Each time is the mean of two queries, or with * the median of 12 to 30. Bold ones are over 10% slower than on the plain table.

| Seconds, and MB that the client read | Plain | Own | Followed |
| --- | --- | --- | --- |
| A postcode's 3,029 rows, from most files | 69.5, 8,824 | 0.54, 0.5 | 0.66, 1.1 |
| Such a postcode, `GROUP BY status` | 57.6, 2,570 | 0.26, 0.4 | 0.36, 0.6 |
| The same, with updates in nearly every file | 55.9, 2,515 | 0.22, 0.4 | 0.68, 2.8 |
| A prefix, by status | 57.1, 2,565 | 0.78, 0.4 | 0.80, 1.3 |
| A common postcode's 31,269 rows in one week | 15.7, 2,314 | 0.85, 1.2 | 0.84, 2.3 |
| One of the commonest postcodes, by status (whole files) | 57.9, 3,081 | 55.7, 3,079 | 55.6, 3,081 |
| A postcode joined with one day | 57.4, 7,427 | 1.6, 198 | 1.8, 200 |
| PyIceberg: a postcode's rows | 14.4, 13,925 | 0.34, 0.2 | 0.41, 0.2 |
| PyIceberg: by status | 7.8, 1,979 | 0.17, under 0.1 | 0.20, under 0.1 |
| One hour, by status * | 0.26, 1.3 | 0.28, 0.5 | **0.30**, 1.2 |
| 24 hours from noon, by status * | 0.74, 10 | 0.76, 5 | 0.74, 10 |
| The same day each time, by status * | 0.38, 5 | 0.41, 5 | 0.42, 5 |
| One day, by status * | 0.36, 5 | **0.49**, 5 | 0.38, 5 |
| The same, with those updates * | 0.46, 6 | **0.69**, 5 | **0.51**, 5 |
| One week, by status * | 1.27, 30 | **1.72**, 30 | 1.23, 30 |
| One week joined with depots * | 0.92, 244 | **1.32**, 244 | 0.97, 244 |
| The same, with those updates * | 1.67, 245 | **2.11**, 244 | 1.73, 245 |
| All days, by status | 5.2, 137 | **5.7**, 138 | 5.4, 138 |

Our nodes read about 1,360 MB for the first line, and 25 MB for the second.

**A new range of whole days takes 0.1 to 0.5 s longer on our own table, which is up to 51%.** It has no partitions, so Spark tests each row's time, in code that it compiles anew for each range.
Follow a partitioned table if that matters. A follower's plan asks the source's catalog once more, which shows in the shortest queries. [The journal](../decisions/scans-of-days.md) has the evidence.

### Stock writers

These figures are from `interop/bench appends` [on the previous release](iceberg-0.1.md). 200 Iceberg Java writers committed about as fast as to a JDBC catalog, with a p50 of 55 to 62 ms. When all were due in the same second,
none of 800 commits failed, against 604 there. Writers that were given manifests of a keyed table took 7 s.

Today a table with no key also lists a history for streams. On a busy machine that makes p50 89 ms, against 67 ms with `warehouse=writers`.

## Performance of following

| Figure | Measured | Goal |
| --- | --- | --- |
| Starting to follow 240,000 files | 8 to 16 s, or 32 s with S3's delay | A minute |
| From a commit until both indexes cover it, p99 | 0.6 s, or 1.0 s with equality deletes | 5 s |
| The same on 2,400 files, with S3's delay | 2.1 s | 5 s |
| Cost of a snapshot, with its indexing | 17 requests and 36 ms of CPU; with deletes, 34 and 51 | |
| Building both indexes, median of five, in two runs | 7.9 and 12.8 s, against 6.8 and 14.4 s on an import | Within 20% |
| Lookups of the latest snapshot, on 2,400 files | p50 41 ms, p99 70 ms | |
| Rise of the source's commit p99, in two runs | 12% (95% interval 0 to 22%) and -4% (-16 to 4%) | 5%: **undecided** |

Starting takes two requests a file, so S3's limit for one prefix would make it 87 s. The catalog gets 2 requests a second, or up to 50 under reads.

`interop/bench follow --dir EMPTY` makes an Iceberg table of 240,000 files of 100 rows in a REST catalog, and a stock Java writer commits 7 times a second. One server, two workers and the writer shared folders and a busy
32-core AMD EPYC virtual machine, which overstates the last figure. [The journal](following-0.2.md) has each run and its options.

## Everyday operations

The figures are milliseconds, for N = 131,072 narrow rows.

| Operation | Java | HTTP | Command |
| --- | ---: | ---: | ---: |
| Import N rows | 9 | 14 | 632 |
| Write N rows | 184 | 316 | 1,721 |
| Delete N/10 keys | 19 | 19 | 1,148 |
| Look a key up | 5 | 5 | 558 |
| Scan 1.9 N rows | 436 | 246 | 811 |
| Verify an index | 83 | 90 | 664 |
| Compact | 85 | 82 | 701 |

Each is the median of three rounds of `bin/tidemark bench operations --server-heap-mib 3000 --worker-heap-mib 3000 --dir /dev/shm`, on an AMD EPYC virtual machine with 32 cores, over half of them busy with other work.
[The journal](operations-0.3.md) has the spread and other sizes.

Every command pays half a second for the JVM's start, so use `--values-from` for many lookups. One thread parses each HTTP upload, so send several parts at once. The Java client decodes about half a million rows a second.

## Fetching one row

Until a file has a map, a fetch reads one page of each column, so other writers' large pages cost more, although it [reads only a part of them](../decisions/other-writers-files.md#large-pages-as-built) where it can. On S3 a first fetch from pyarrow's files, which have no offset index, makes
30 to 55 requests in turn. A covering index avoids all that.

These are the mean bytes and median time for one row of the benchmark's tables, first with an empty cache and then again, from a folder on a busy AMD EPYC virtual machine.

| Written by | Narrow, first | Narrow, again | Wide, first | Wide, again |
| --- | --- | --- | --- | --- |
| Tidemark | 0.10 MB, 1.7 ms | 0.05 MB, 0.3 ms | 0.39 MB, 6 ms | 0.23 MB, 1.0 ms |
| Spark 4.1 | 2.1 MB, 11 ms | 0.31 MB, 1.8 ms | 23 MB, 15 ms | 1.8 MB, 1.8 ms |
| pyarrow 25 | 2.8 MB, 10 ms | 0.24 MB, 1.1 ms | 23 MB, 20 ms | 1.6 MB, 2.8 ms |
| DuckDB 1.5 | 4.7 MB, 14 ms | 0.42 MB, 0.6 ms | 321 MB, 21 ms | 1.9 MB, 2.7 ms |

To measure it, rewrite the files and give them to `FileBenchmark` in this command. `ParquetBenchmark` itself times decoding and encoding.

```sh
mvn -q -pl format -am test-compile dependency:build-classpath -Dmdep.outputFile=target/test-classpath
java -Xms2g -Xmx2g -XX:+UseSerialGC --enable-native-access=ALL-UNNAMED \
  -cp "format/target/classes:format/target/test-classes:$(cat format/target/test-classpath)" \
  io.tidemark.format.parquet.ParquetBenchmark
```

## Sizing

The rates come from [measurements](scale-0.1.md) of the previous release.

| What | Rule |
| --- | --- |
| Worker heap | 1 GiB plus 1 GiB a core, whatever the table's size |
| Worker disks | Together, 6.5 bytes for each row of a keyed table, within half their free space, and 4 GiB each for the cache |
| Worker cores | Over a network, a core builds 1.2 to 2 million rows a second for a UUID key, and 2 to 3 million for a postcode. |
| Store bandwidth | A build moves about 35 bytes a row for a UUID key and 12 for a postcode, however wide the rows. A MinIO of 4 cores moves about 300 MB/s. |
| Store space | A build takes twice the finished index, until the next cleanup. |
| Servers | 4 cores serve commits and 500 workers. Give a table of 800,000 files a heap of 8 GiB. |

On virtual machines, set `-Xms` equal to `-Xmx` and use `-XX:+AlwaysPreTouch` for servers and writers. Fresh memory can be seven times slower, so a growing heap stalls commits. Without those options, a server under ZGC gets up to 2 GiB ahead of its heap's growth, which a sudden load can still outrun.

## What 30 billion rows would cost on S3

**This is extrapolated, and nothing has run on S3.** The table is 120 TB in 240,000 files, with 6.7 commits a second. The assumed prices are $0.05 a core-hour, $0.0004 for 1,000 GETs, $0.005 for 1,000 PUTs and
$0.023 a GB-month.

By the run on 30 billion narrow rows, building both indexes costs about $3: 200 cores for ten minutes, start-up included, and 1.2 million requests. Wide files add $1 to $2 in GETs. That rate needs several prefixes.
Both indexes take 274 GB, or $6 a month. By 0.1's counts, a month's 17 million commits cost about $1,000 in requests, and the copies of their slots $90. Three servers cost $440.

By its measured cost for each key, maintenance makes 460 million requests a month. With 13% of them PUTs, as measured at 300 million rows, that is $450. Its 32 cores cost $1,150, and are under a tenth busy.
After 90 days the table has 354 billion rows, which nothing has been run at. The indexes then take 3.2 TB, or $74 a month, and each of 32 workers needs 72 GB for its copy of the key index. If the cost of a key holds, the rest stays the same.

## Checks of the promises

A checker that shares no code with the project judged 26 histories of builds of 0.4.0 on one machine, on a folder and on MinIO, some with clocks up to 25 hours off and some beside nodes of 0.3.0.
They had 500 faults, 15,487 acknowledged commits and 9,408 checked reads. No acknowledged commit was lost, and no read had wrong rows for its instant. Six reads by `at_time` chose too early an instant: five came from servers of 0.3.0, and one was not traced.
The cores were overloaded, and 24 locked steps took over a second, at most 4.2 s. The last six histories are from after the last fix to the log, and none is from the release's final commit.

The project's own history check runs briefly in `bin/test`. Its [long runs](promises-0.3.md), one of them on eight machines with partitions and power cuts, are of release 0.3.0. They found no violation in 112 faults and 13,940 commits, and the longest locked step took 0.37 s.

The failover check passed with three servers on [19 machines](../decisions/passing-the-failover-check.md#the-runs), also with one upload store ten times slower.
In 24 faults of each of three runs, which are older than release 0.3.0, commits paused for at most 2.6 s and lookups for 0.9 s. The margin is small: the four data MinIOs were 70 to 90% busy at the end.

On one machine of 32 cores with a folder, it passed in its one complete run: in 22 faults, commits paused for at most 1.7 s and lookups for 0.9 s. A folder uses neither the panel nor the copies of slots.
