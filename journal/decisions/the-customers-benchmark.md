# A benchmark of the customer's table

## The problem

Every figure of 0.4.0 was taken on narrow rows, our own writer or a quick store. That hid an import that read 110% of a wide table, commits of wide files that got 503, and a build that took 34 times as long.
The customer's table is 120 TB, and its ingest is 240 MB a second. One machine holds neither.

## A large table on a small disk

| Option | |
| --- | --- |
| Whole files | 20 GB are 37 files and 5 million rows, which build in seconds. Ingest would outgrow the table in 90 s. |
| Links to a few files | Every key is there many times. The index has another shape, a keyed import must resolve duplicates, and one upsert kills dozens of rows. |
| **Files that share their payload columns** | Chosen. Each file has its own seven narrow columns, and borrows the other 23 from one template. A gateway serves it whole. |

A row's payload follows from its place in its file, so the model still knows every value. The splice moves offsets in the footer and the page indexes. `LakeTest` shows on small files that the result is byte for byte what the writer makes of the same rows.
Writers' files are made in the same way, so the standard rate fits beside a cluster on five cores. Files from compaction, and from the Java client, are stored whole.

What it makes easier than life: MinIO has the template in its page cache, and does not take most writers' bytes. Neither is work of a node. Only narrow columns tell two files' rows at one position apart.

## The writer

Spark itself needs another JDK and hundreds of megabytes of jars, and must be fed the rows. It writes with parquet-java, so the benchmark does, with Spark's settings, in a later release (1.18 for 1.16) and with no Hadoop at run time.
Files that Spark 4.1 wrote of such rows were 540 MB, and both builds read 0.64% of them. These are 540 MB, and both builds read 0.642%.

The source's commits go through Iceberg's library, one at a time and with no delay. A commit is about four round trips, so at 30 ms even one writer could hardly make 6.7 a second, and 200 rivals would do worse.

## Counting at the store

A node's own counters miss the SDK's repeats and the pages of listings, and do not tell the table from its ingest. The gateway counts every request by path. It is also the one place for the delay and the 503s, so old releases meet the same store.

## Wrong guesses

- **One limit for all prefixes, scaled by cores.** Five cores get 137 reads a second, and following could not begin beside the standard rate. That rate is the customer's in full, so writers' files now have the full limit.
- **A source that keeps snapshots for seconds,** so that it expires during a short job. The follower resumed at the oldest snapshot, lost the next to expiry, and never caught up. That was a fault, but no real source is so short. Now the head start's snapshots stand for old ones.
- **Ten cold lookups, and then stop the writers.** Behind a lagging follower each took up to a minute, and ingest ran on. The lookups now have a fixed time, and the report has the time to catch up.

## What it found at once

These are single runs on five cores of a busy machine, which nodes, MinIO and writers shared. Times are only hints.

| | Files | Take-in | Both builds | Read | Commits |
| --- | ---: | ---: | ---: | ---: | --- |
| Follow, no ingest | 60 | 3.8 s | 5.2 s | 0.67% | |
| Import, no ingest | 60 | 2.3 s | 5.2 s | 0.68% | |
| Import, standard rate | 36 | 2.2 s | 17.3 s | 0.67% | 183 of 183, p50 0.84 s |
| Follow, standard rate | 36 | 14.1 s | 5.6 s | 1.59% | The source's own |

- With 1,200 files [no take-in ended](../bugs/throttling-failed-a-build.md) under the limit on requests.
- Equality deletes cost a read of the key column, 0.5% of the table, at the take-in and in each round until the key index is ready. So a followed table with them cannot stay under 1% unless the build and the deletes share one pass.
- After 40 s of upserts the follower needed 124 s more to catch up, and refused fresh reads meanwhile. Once workers probed the key index for the deletes (9f9d6ac9), that was 5 s, and a fresh lookup took 9 s.

## The full size

docs/performance/customer.md at 87836b89 has the figures and the machine, for 7a6bc303 with the seeds 9201 to 9203. All runs together had 22 minutes, which was too few: only one of the three at full size ended.

- The import under ingest took 266 s in all, of which the job was 59 s. Making the table takes about a minute, and most of the rest is the checks. The second was stopped after 210 s, 70 s after its writers.
- The followed run was stopped after 360 s. Its indexes were ready at 157 s, its writers had stopped at 204 s, and both first lookups failed, since the table could not catch up. The kept output does not show whether it caught up later.
- The same builds took 16 s on the followed table and about 50 s on the imported one, with three or four of 18 cores busy. The throttles that protect commits are the likely cause, since a followed table's commits start none. No run isolated that.
- The host kept the machine's cores waiting for 3,020 s in the first turn of 680 s, and for 283 s in the second of 257 s.
- 0.4.0 ended each import of 12 files with "Cannot tell whether the commit happened", so there is no build of it to compare.
