# Spark gets rows from the index, in the optimizer's last rule

## The problem

Only a literal filter used an index in Spark, and only through a second catalog. A join or a MERGE sent the plan `true`.

## The roofline

The benchmark's table has 302 million rows in 288 files, 9.2 GB. A file has none of 900 scattered keys with a chance of
e^(-900/288) = 4%, so skipping files gains 4%. Positions would need a reader of our own in the executors, since Iceberg's cannot skip
pages. So the servers send rows, each with its file and position. Spark's pages have 20,000 rows, which is 0.6 MB over all columns, and
zstd cannot decode a part of one. So 900 rows cost 550 MB, or 6% of the table, whoever reads them. Only a covering index gets under 1%.
The floor in time is Spark's own: about 60 ms to plan an Iceberg scan, and 140 ms to read a small Parquet file by its path.

## Where the rule goes

Only the last was built. The others were ruled out by reading the sources.

| Option | Why not |
| --- | --- |
| Add `key IN (...)` before the scan is built | Iceberg makes the scan's filter its filter for conflicts, so a MERGE would commit where it fails today. Delta notes its read files likewise. |
| A runtime filter, as dynamic pruning has | The small side runs twice unless its broadcast is reused, and a MERGE's outer join has none. The join is chosen for a huge scan. |
| A rule in adaptive execution | The large scan starts at the same time as the small side. |
| The optimizer's last rule | Chosen. |

By then the snapshot, the files and the write are fixed. The rule swaps one leaf for held rows and leaves every filter and join in
place. With no help, the plan is the stock one. It has three costs. `EXPLAIN` runs the small side. Manifests are still read, which
follows the size of the table. And no extension point lies that late, so the rule installs itself among a session's extra optimizations.

No command has code of its own. Iceberg's merge-on-read is a join, its copy-on-write finds files with a subquery, and Delta runs ordinary
queries for `input_file_name()` and `_metadata`.

## Traps

- Iceberg drops a condition from the plan if whole partitions meet it. So rows are kept only from files that the stock scan would read.
- A side may give other rows the second time. The join reads the rows that were collected.
- Delta counts a MERGE's source rows with an expression, which must stay above the collected rows.
- Two of Iceberg's scans with different files are equal, and Spark would reuse one's exchange for the other.
- Spark's `lower` writes a final sigma and ours does not. What is needed is only f(g(x)) = f(x), which a test checks for every letter.
- Iceberg's version 3 carries row ids through a change. The driver reads each touched file's footer, and the column if it is stored.

## Figures

`interop/bench spark-extension`, on Iceberg with 302 million rows and 32 cores, three runs by turns. The host withheld over 40% of the
CPU time that was wanted, and the run was cut off before its MERGE. Hudi had not loaded and indexed those rows after 500 s.

| Query | Stock, s | Extended, s | Stock, MB | Spark and nodes, MB |
| --- | --- | --- | --- | --- |
| A postcode | 9.8 to 14.0 | 0.47 to 0.66 | 9,194 | 0.2 and 117 to 150 |
| 1,000 ids, covered | 16.6 to 22.4 | 0.59 to 0.73 | 6,414 | 0.8 and 27 |
| 1,000 ids, whole rows | 20.0 to 22.9 | 0.75 to 0.98 | 9,194 | 0.8 and 535 to 565 |

A MERGE of 1,000 keys, on five cores of a busy machine:

| Table | Stock, s | With the index, s |
| --- | --- | --- |
| Iceberg, 302 million rows of two numbers, by a script of the same shape | 124 to 129 | 4.6 to 5.1, then 1.9 to 2.0 |
| Iceberg, 34 million rows (`--day-files 1`) | 16 to 24 | 1.3 to 1.4 |
| Delta with vectors, the same rows | 27 to 31 | 3.2 to 3.8 |
| Hudi 1.2 on Spark 3.5 with its record index, the same rows | | 4.4 to 4.9 |

I guessed that a MERGE's time would not depend on the table. It follows the files touched: Spark gave all 1,000 rows to one task, which
wrote about 280 delete files in turn. `DeleteWriters` alone made the change in the first row. The other rows are from before it.
Delta joins three times in a MERGE, and each join is a lookup.

On the table of two numbers, a query that no index helps took 6 ms longer to plan, of 3 s. A side of 200,000 rows, which is found too
large only by trying, cost 57 ms of 6 s. A first trial showed 7%, because the extended run always came first and compiled the code for both.

## On ten cores, for 0.5.0

The same 302 million rows lay in memory, and other work ran on the machine's other cores. Each timed answer was compared with stock Spark's, and all were equal.
The benchmark was changed to run only these two queries, and to make its untimed round on two days of the table.

| Query | Stock, ms | Extended, ms |
| --- | --- | --- |
| 1,000 ids, whole rows | 25,228, 56,695, 28,723 | 665, 596, 652 |
| No index | 1,713, 1,284, 1,290, 1,519, 1,103, 1,024, 954, 947, 1,013 | 2,238, 1,764, 1,479, 1,351, 1,303, 1,226, 1,127, 1,180, 1,053 |

The join is 44 times as fast by the medians. Spark read 0.8 MB and the nodes 809 to 860 MB, which is **9% of the table against a goal of 1%** and a floor of 6%. Why that is more than the earlier 550 MB was not looked into.

**The query that no index helps was 18% or 200 ms slower** by the medians, and 4% in the last round, against a goal of 5% or 50 ms. The two are separate processes, both were still getting faster, and only the stock one had written the table.
So the gap may be the compiler's, but that is not shown. Switching `spark.tidemark.enabled` within one process would tell.

`MERGE` has still not been timed on this table, nor has Hudi.
