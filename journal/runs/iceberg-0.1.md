# Performance with Iceberg clients, release 0.1

These runs are of release 0.1.0 and the commits that led to its update. They describe that code, not today's.

Each figure is from one run, with `--seed 71`, on 8 cores (`taskset`) of a 32-core AMD EPYC virtual machine with 125 GB.
The cluster, the clients and any database shared those 8 cores, and other runs of this page used the other cores and the
same disk. The store was a folder, with its files in the page cache. Every run checked its answers.

## One shipment in Spark

`SELECT * FROM events WHERE shipment_id = ?` in Spark 4.1.4 (`local[8]`), on 300 million narrow rows in 2,289 files (8.5 GB),
keyed by `shipment_id`. Each line has 7 queries for different shipments, after 3 that warm up.

```sh
interop/bench spark --dir /var/tmp/run --data /var/tmp/data --queries 7
```

| | Files planned | Median | Range | First warm-up query |
| --- | --- | --- | --- | --- |
| No index | 2,289 | 14,223 ms | 11,441 to 15,870 | 27,889 ms |
| With the index | 1 | **161 ms** | 145 to 182 | 266 ms |
| With the index, just after 20 commits of 9,000 upserts | 1 | 242 ms | 187 to 319 | 676 ms |

The index makes the query **88 times** as fast. After those upserts, `count(*)`, for which the server writes a delete file for
each data file, took 16.5 s.

## 200 stock writers

200 writers use Iceberg Java 1.12.0 with its default of four retries, each with a catalog of its own. A commit is
`newAppend().commit()` of one file of about 9,000 rows, and 7 are due each second. Tidemark has 3 servers and 2 workers,
compacts and cleans meanwhile, and from half-way builds an index on `shipment_id`. It was verified exact under the load and
after it. The JDBC catalog runs on PostgreSQL 18.6 and does nothing else; its metadata files are not synced to disk.

```sh
interop/bench appends --dir /var/tmp/run [--key shipment] [--burst --commits 800]
interop/bench appends --dir /var/tmp/run --jdbc 'jdbc:postgresql://127.0.0.1/postgres?user=bench'   # max_connections=300
```

Times are of the commit call, in milliseconds, for the commits that succeeded.

| Evenly spread, 2,000 commits | Failed | p50 | p99 | Worst | Load at the end | Metadata on the store |
| --- | --- | --- | --- | --- | --- | --- |
| Tidemark, no key | **0** | 55 | 154 | 945 | 4.2 | 20 MB |
| Tidemark, upserting | **0** | 62 | 130 | 1,027 | 3.9 | 5 MB |
| JDBC catalog | 2 | 52 | 158 | 2,053 | 8.8 | 1.6 GB |

Tidemark's metadata is its log and its Iceberg files. Counted from when a write was due, which adds the writing of its data
file, p99 was 210, 166 and 168 ms.

| All 200 in the same second, 800 commits | Failed | p50 | p99 |
| --- | --- | --- | --- |
| Tidemark, no key | **0** | 1,885 | 6,537 |
| Tidemark, upserting | **0** | 2,026 | 5,712 |
| JDBC catalog | 604 | 1,026 | 4,519 |

So under an even load the two are about as fast. The difference is that Tidemark's writers never conflict.

## The limit: writers that are given manifests

A writer older than Iceberg 1.11 gets [manifests on every load](../../docs/iceberg.md) unless it sets `warehouse=writers`. On a
keyed table at this rate that is far too slow: none of 300 commits failed, but p50 was 7 s and p99 16 s, and the delay grows
with the table. This run was not pinned, and had the whole machine at a load average of 170.

```sh
interop/bench appends --dir /var/tmp/run --key shipment --warehouse manifests --commits 300
```
