# The customer's table, ingest and index terms on the way to 0.5.0

[The manual](../../docs/performance/build.md) gave ranges of these runs. Here is each run, with the whole method.

## The customer's table

These runs of `bench customer` were on a virtual machine with 32 cores and 128 GiB, whose processor was reported as "AMD EPYC". One server and two workers had 18 cores, and MinIO had six and kept its data in memory.
The table has 1,200 files, 648 GB and 157 million rows, and ingest is at the standard rate. The followed runs are of commit 3b847188, and the imports of b584c7a2.

```sh
mkdir /dev/shm/run
TIDEMARK_JAVA_OPTS=-Xmx12g bin/tidemark bench customer --seed 26242 --workers 2 --cpus 0-17 --minio-cpus 18-23 \
  --server-heap-mib 8000 --worker-heap-mib 12000 --dir /dev/shm/run --load ingest --way import
```

### Followed, with equality deletes

Every run of `--way follow` verified both indexes as exact, compared the table with its source, and listed nothing as missed.
**The source's own commits were slow.** In these runs the builds left them no room at the store. They do now, which may lengthen the job and has not been measured at this size.

| Seed | 12363 | 2117 | 31046 |
| --- | --- | --- | --- |
| Take-in, s | 6.5 | 7.4 | 5.0 |
| Both builds, s | 20.5 | 19.9 | 17.8 |
| The whole job, s | 27.2 | 27.4 | 22.8 |
| Nodes' core-seconds | 200.3 | 196.7 | 158.1 |
| Share of the table read | 0.652% | 0.652% | 0.652% |
| Requests for each file | 6.8 | 6.8 | 6.8 |
| The source's commits during the job, p50 and p99, ms | 1,433 and 3,235 | 2,736 and 4,459 | 381 and 2,601 |
| Cold, fresh key lookups, p50, ms | 3,391 | 3,984 | 3,287 |
| Cold, fresh postcode lookups, p50, ms | 2,935 | 3,285 | 3,574 |
| Verifying both indexes, s | 44.6 | 36.2 | 45.9 |
| Answers checked | 398 | 399 | 372 |
| Faults | 0 | 0 | 0 |

### Imported

Every run verified both indexes as exact, and listed nothing as missed.

| Seed | 26242 | 20135 | 23302 |
| --- | --- | --- | --- |
| Take-in, s | 4.3 | 3.9 | 3.9 |
| Both builds, s | 20.4 | 15.0 | 15.4 |
| The whole job, s | 24.7 | 19.0 | 19.4 |
| Nodes' core-seconds | 203.4 | 150.0 | 143.8 |
| Share of the table read | 0.658% | 0.658% | 0.659% |
| Requests for each file | 7.2 | 7.2 | 7.3 |
| Requests that got 503 | 0 | 0 | 0 |
| Commits that passed | 271 of 271 | 235 of 235 | 237 of 237 |
| Commits during the job | 134 | 99 | 102 |
| Their p50 and p99, ms | 372 and 1,088 | 333 and 1,010 | 320 and 876 |
| First lookup of a key, ms | 931 | 525 | 530 |
| Cold key lookups, p50, ms | 281 | 271 | 261 |
| Later key lookups, p50 and p99, ms | 247 and 583 | 247 and 631 | 239 and 517 |
| First lookup of a postcode, ms | 925 | 620 | 910 |
| Cold postcode lookups, p50, ms | 496 | 619 | 718 |
| Later postcode lookups, p50 and p99, ms | 651 and 1,510 | 501 and 702 | 424 and 1,004 |
| Answers checked | 474 | 445 | 446 |
| Faults | 0 | 0 | 0 |

## How that benchmark is set up

`bench customer` is the main job on the hardest table: 1,200 files of 540 MB, in a folder for each of six days. It takes the table in by following and by import, with and without ingest, each time on a fresh cluster.
Then it builds both indexes, makes lookups from cold caches, and verifies the indexes. It exits with 1 on a wrong answer, a failed commit or a job that does not end. `missed` lists what was right but not good enough. Each run under ingest takes over four minutes on 32 cores, and `--files` shortens it.

```sh
taskset -c 26-31 bin/tidemark bench customer --workers 2 --cpus 0-19 --minio-cpus 20-25 | jq '.runs[].job.seconds'
bin/tidemark bench customer --files 60 --way import --rate 0.25 --release ../tidemark-0.4.0
```

- **Files** are written by parquet-java with Spark's settings: zstd, row groups of 128 MiB, page checksums, INT96 times and no field ids. Every file has its own keys and other narrow columns. The 23 payload columns are stored once
  and shared, so the table takes under 1% of its size on disk, and nodes still get every byte of each file.
- **The store** is MinIO behind a gateway that gives each request S3's delay. It answers 503 when a folder gets more than S3's 5,500 reads or 3,500 writes a second for each 200 cores of nodes. The files that writers add have a limit of their own, in proportion to the rate of commits.
- **The followed table** is changed through Iceberg's library. Its writers upsert with an equality delete for each key, which applies to every day, and `--key none` makes them only append. They commit in turn and with no delay, so their latency says nothing about Tidemark.
  They have run for 10 s when the following begins. The source expires snapshots and compacts 16 files at a time, with pauses of 10 s.
- **The imported table** has a key. Of its writers 20% use the Java client, and the others name Spark files. Its compaction stores all that it writes, so allow 250 MB of disk for each second of ingest.

The gateway counts the requests and bytes of every node, with background work, repeats and hedges. `take_in`, `builds` and `job`, which is both, give `percent_read` and `requests_per_file` for the files that the table began with, and `store` has the rest.
Writers stop when the lookups end, or after `--most-ingest-seconds`. `--release` runs the nodes of another release, in any benchmark.

## Ingest during a build

The promise is that a build raises commit p99 by under 20%, with a 95% interval that ends below that. **It is shown in only one of these six set-ups.**
Every measured rise is under 20%, but the other intervals reach it. Each row is one run on one machine, at the standard rate. Pairs are idle / building.

| Store | Rows | Write p99, ms | Rise, % | Control, % | Build over quiet |
| --- | --- | --- | --- | --- | --- |
| A folder | Narrow | 34 / 36 | +8 (-1 to 20) | -5 | 1.2 |
| | Wide | 48 / 52 | +8 (-7 to 28) | -22 | 1.1 |
| MinIO | Narrow | 53 / 60 | +15 (3 to 32) | -4 | 1.4 |
| | Wide | 71 / 85 | +19 (-6 to 36) | +1 | 2.1 |
| | Narrow, by a followed table's own writers | 113 / 117 | **+3 (-17 to 13)** | -16 | 1.1 |
| MinIO with S3's delay | Narrow | 606 / 682 | +13 (1 to 24) | -9 | Not measured |

With 16 cores for the nodes and 8 for MinIO, importing 200 million rows and building both indexes under ingest took 11.5, 12.4 and 12.5 s.
Separate machines, a folder on a disk and ten times the rate have no figure. [The journal](../decisions/steering-by-the-queue.md) says what is left of the rise.

### Heavy reads

One caller reads without pause on the sequencer's server, on a folder unless said otherwise.

| Reads | Rise of the write p99, % | Rise of the key lookups' p99, % | One read, s |
| --- | --- | --- | --- |
| Postcodes of thousands of rows | +1 (-9 to 15) | +1 (-10 to 15) | 3.4 |
| The same, stores apart | -16 (-26 to 41) | +15 (0 to 55) | 3.9 |
| Scans of a million rows | -1 (-20 to 19) | +8 (-6 to 21) | 7.2 |
| Four stalled downloads | +3 (-4 to 11) | +2 (-6 to 11) | |
| Iceberg plans of files | **+32** (16 to 47) | **+25** (13 to 46) | 11.5 |

Only the stalled downloads had 2,000 writes on each side. The others had 730 to 1,880 idle ones.

### Method

```sh
bench/scripts/ingest.sh rise narrow folder 1 --window-seconds 8   # or wide, minio
bench/scripts/ingest.sh analyst narrow folder 1 --reads lookups,plans,scans,stalled --retain-seconds 300
bin/tidemark bench rise --follow --key none --minio --rows 8000000 --rows-per-commit 3000 --limit 100 --window-seconds 8
bin/tidemark bench build --minio --together --rows 200000000 --workers 2 --cpus 0-15 --minio-cpus 16-23 --server-heap-mib 6000 --worker-heap-mib 10000
```

`rise` ran 22 to 38 cycles, with 1,770 to 2,060 writes on each side and the store in memory. A verdict needs 2,000, which the first row of each store just lacks.
The nodes had 2 to 4 cores, and MinIO 2 to 4 more. The followed table ran on a busy Xeon virtual machine, and the other five side by side on an AMD EPYC one of 32 cores.
Imported narrow tables began with 60 million rows. Wide ones began with a million, and their commits have 300.

## Traffic

In the *standard ingest*, 200 Java writers each commit 9,000 rows every 30 s, in an open loop. Of the rows 70% are new, 27% update recent or hot keys, 2% update old keys and 1% delete.
5% of the writers bring no index entries, and four hold each commit back for two minutes. Maintenance runs, with a retention of one minute. `--rate 10` is *tenfold ingest*, and `--quiet` none.

Key lookups return the whole row: 40% are for keys of the last minute, 20% hot, 30% uniform and 10% absent. Postcode lookups return three columns, and one in five asks for a prefix.
One lookup in five reads an older instant.

## Rises

`rise` and `analyst` alternate idle windows with windows of builds or heavy reads. `rise` in the report compares their p99s, with a 95% interval from resampling whole cycles.
With `--follow`, `rise` follows an Iceberg table in the same store, and times the commits of that table's own writers.
The `verdict` is `met` if the interval lies below 20%, `missed` if it lies above, and otherwise `undecided`. It takes 20 cycles and 2,000 writes on each side. `control` compares halves of the
idle windows, so its interval should hold zero.

## Index terms

`bench/scripts/terms.py` builds each index four times by turns, on 40 million rows that DuckDB wrote. These are the seconds of the last three, in a folder and on three cores of a busy machine.

| A column | A field with the same values | Two functions of the column | A list, with as many elements in all |
| --- | --- | --- | --- |
| 2.4 to 3.2 | 2.3 to 2.5 | 2.2 to 2.5 | 3.1 to 3.2 |
