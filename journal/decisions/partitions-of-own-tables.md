# Partitions of own tables

## The problem

A user's query for one day read all 24 million rows of an own table, and 0.8 million of their partitioned Iceberg table. Deleting old days freed nothing without a purge, and ended their Spark stream with a bare 404. The manual is [docs/partitions.md](../../docs/partitions.md).

## The stored format

Every addition is `@Since(6)`, and `format-15-partitions.zip` is its stored table.

| What | Where |
| --- | --- |
| The spec | `Schema.partitionBy`: a column's id, a transform and a number for each field |
| A file's partition | `Binding.partition`, as texts. Null means that its rows may be in any, and an empty list that no partition can state them. |
| A part's partition | The sidecar's section `Long.MAX_VALUE - 4` |
| Finding unsorted files | The trait `IN_ONE_PARTITION`, whose bit is rightly 0 in every older page |
| Several outputs of a compaction | `Compacted.further` |

A field of `DataFile` would have needed a new form of page. Pages already keep each distinct binding once, so the binding needed none. Texts also survive a widening of their column.

## Who sorts the rows

Only the third way was built, so the first two have no figures.

1. **Only compaction.** A commit stays one file, but a deletion just after a write must read it.
2. **Only writers.** Named files and writers of 0.5.0 would have to be refused, and an upload with thousands of partitions too.
3. **Writers, and compaction for the rest.** A file's partition is then only a fact that saves work. Liveness and indexes never look at it, so a key that moves needs nothing new.

Dealing rows out can change the order of a key's rows. Dropping the earlier row would have repeated the rules of `latest_by` and of missing columns in the writer. Instead a key never goes to an earlier part than it was in, and its partition gets a second part if need be.

The server reads the partition columns of files that others wrote, beside their keys. It does not take an Iceberg writer's word, since a deletion drops a file unread by its partition.

## Figures

One Java writer sent commits of 9,000 narrow rows to four keyed tables by turns, each with one index, on a folder store. Writer, server and worker shared three cores of a very busy machine, so these are rough. Each cell has the medians of three rounds of 30 commits, in ms, after one round of warming up.

| Table | Upload | Commit |
| --- | --- | --- |
| No partitions | 28.5, 24.4, 22.5 | 17.4, 15.0, 11.5 |
| `day`, all rows in one | 29.7, 23.0, 21.5 | 18.9, 12.9, 10.8 |
| `day`, 1% in three earlier days | 36.1, 29.8, 27.9 | 16.6, 14.9, 11.3 |
| `bucket(16)` | 55.3, 51.7, 42.3 | 24.2, 18.9, 16.2 |

So sixteen buckets miss the aim of 15%. A commit of 16 parts, and one of a named file, keep their budgets of round trips.

For one of ten days, Trino read 5,001 rows from both tables. That was 21,467 bytes of the Iceberg table, and 21,591 of the own one, or 33,181 after our compaction had rewritten Trino's file.

## What went wrong on the way

- The first timings were equal for all four tables. The Java client reads JSON in snake case, so a writer that uploads straight to the store never saw `partitionBy`. Answers were right, and no test had counted its files. `PartitionedTablesTest` now does.
- Manifests and their lists repeat partitions, which may be a person's value. Erasure knew only of values in paths, and now removes these too.
- An append's retry counted as blind once it had passed another writer's file, since no filter could rule that out. A partition can, so such files no longer count. Concurrent statements on a partitioned table therefore conflict unless they set `warehouse=writers`.
- A file that a repair accepts as written again may have other values, so it loses its partition.
- Spark's `Trigger.AvailableNow` needs a stream's first snapshot for ever, so the test of expiry uses a processing-time trigger.

## The state of the work

**Seen to pass:**

- The new tests in `format`, `timeline`, `engine`, `node` and `cli`, `CommitBudgetTest`, `ReadThenAppendTest`, the new cases of `SparkTest` and `TrinoTest`, and `test_partitions.py`.
- 240 seeds, a quarter of whose own tables have partitions. The eight `partition-` mutations were each caught within 120 seeds.
- Error Prone, NullAway, `ArchitectureTest`, `SchemaTest`, `OpenApiTest` and `MutationsTest`. These and the seeds ran before the last few fixes, and all but the mutations before the work was rebased on 358e6bd0d.
- The older tests of parts, compaction, cleanup, erasure, exports, incremental reads, Java's writes, and `StoredTableTest`, `StoredClusterTest` and `StoredLatestByTest`.

**Known to fail:** 23 cases of `StockCatalogTest`. `refused-catalog-tests.properties` expects the old refusal of partitions, and they now stop at another: 7 at changing the spec, 9 at a sort order, 4 at `gc.enabled`, and 3 at a path that is not allowed. Update that list, and check the count in `docs/iceberg.md`.

**To do next:**

Main has the first of these commits in its history without their changes, so a plain rebase or merge drops the work. Cherry-pick all of them from 358e6bd0d on.

1. Run the whole suite, `bin/check-python` with the client's new test, and the scripts of known bugs. Others may expect the old refusal too. `SparkTest`'s refused table now has a `double` partition, and that case has not been run.
2. Every seed runs differently now. Run 3,000 and all mutations, of which `carry` has a new patch.
3. Time a commit's p99 and a build under the standard ingest, and unpartitioned tables against 0.5.0. The bench has no `--partition-by` yet. The compactor's loop is now shared by both kinds of table.
4. Teach the history check partitions.
5. Update the README, which says that there are no partitions, and the changelog. `commons-codec` is a new dependency of `format`, and so of the client and the connectors' jars.

**Unchecked:**

- The refusal below feature level 6, which rests on `@Since` alone. Flink on a partitioned table. S3. A writer of 0.5.0 that uploads straight to the store, which is only simulated.
- The simulation deals out no upload of a table with `latest_by`, and has no transforms of time. `PartitionsTest` and `FieldTransformTest` cover those.
- Two rules have tests and no mutation: the blind retry and the repaired file. One has neither: cleanup keeps a damaged output's inputs unless all its successors are sound.
- The heap that a file with a partition takes, and tables with very many partitions. A plan or a deletion by a partitioned column passes over all files, as one by paths does.
- Sorting a large file reads it once for about every 14 partitions. Sorting 3 million narrow rows into 30 days took 6 s.
- `export` of 0.5.0 refuses a partitioned table with a message about paths. The error for a key that is too long may give a wrong row number in an upload that is dealt out.
