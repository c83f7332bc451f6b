# A plugin for Trino

## The problem

Trino's Iceberg connector plans from manifests, whatever the catalog offers. For one postcode it read all 10.4 GB of a table of 300 million rows.
The goals were under 1% of those bytes and a twentieth of the time, for a postcode and for a join with 1,000 ids.

## Files, positions or rows

The narrow table has 2,289 files of 131,072 rows, in one row group each, with pages of 20,000 rows. For 1,000 scattered ids:

| A plan of | Trino reads | Tidemark reads | |
| --- | --- | --- | --- |
| Files | 35% of the table, which is 1 - e^(-1000/2289) | The index, and the ids' pages to confirm hashes | Worked out |
| Positions | The same, since Trino 483 turns page indexes off for Iceberg. With a reader of our own, 6.5%. | The same | Worked out |
| Rows | 79 KB | 671 MB, or 6.6% | Measured |

Positions would have needed a second copy of Iceberg's rules for field ids, name mappings and defaults, to read the same pages that Tidemark's workers already can.
So the plugin takes rows. It takes files only where Trino needs its own splits: for `$path`, the row ids of `MERGE`, execution by bucket, and types that Tidemark lacks.
It then filters Iceberg's splits, so deletes, partitions and conflict checks stay Trino's.

The **coordinator** fetches the rows, decodes them with Iceberg's own page source over a file system in memory, and sends pages as splits. If workers asked, a failure would come after the splits were
handed out, when no ordinary scan can be had any more. The price is a limit of 64 MB, and 16 plans at a time.

## What Trino made awkward

- `EXPLAIN` prints only a table handle's text. So the handle is a subclass with another text, wrapped again after each push-down. `EXPLAIN ANALYZE` prints the same object later, and so shows the outcome.
- Trino does not test conditions that whole partitions meet. A plan's rows may come from any partition, so the decoder tests those.
- The Iceberg connector drops conditions on UUIDs, and the optimizer turns `IN (7, 8, 9)` into a range. The handle keeps the first, and short ranges are spelled out again for hash indexes.
- Writes need a global function that the stock plugin registers. Registering it again would clash, and leaving it out would need the stock plugin. So it has a second name.
- `OPTIMIZE`, a pushed-down `LIMIT` and the incremental refresh of a view all depend on Iceberg's own list of files, and get no plan.
- Iceberg waits 1 s for a dynamic filter. With an index on the join's column the plugin waits 20 s.
- The server compares the matches with the whole table, but another condition may leave Trino one file. Unless a filter only lists keys, the plugin first reads splits ahead and sets the limit by their size.
- I assumed that Iceberg's conversion of a Parquet footer gives back each type. It turns a UUID into `fixed[16]`, so every `SELECT *` quietly got files. The answers were right, and only a test that counts the rows read saw it.

## CREATE TABLE through /iceberg

Trino creates a table with an empty codec, and removes that property in its first append, which was refused. Not storing the empty codec ends the error. But any `CREATE TABLE AS` that fails would still leave
a table, because Trino stages a creation only if its namespace has a location. So namespaces now have one, and a location below it means "wherever the server chooses".

## Figures

`interop/bench trino` takes turns with the stock connector in one Trino, with new values in each of five rounds. The files are as Spark writes them, in memory, which is the best case for a scan.
Trino and Tidemark share the cores. Times are medians and ranges in ms.

| Table and machine | Query | Stock | Plugin | Gain | Trino's bytes | The nodes' bytes |
| --- | --- | --- | --- | --- | --- | --- |
| 300 million rows, 32 vCPUs | A postcode | 4,075 (2,648-4,401) | 282 (179-854) | 14 | 10 KB of 10.4 GB | 0.75% |
| | Join with 1,000 ids | 5,529 (4,400-6,804) | 613 (381-647) | 9 | 79 KB of 10.1 GB | 6.6% |
| 90 million rows, 4 busy cores | A postcode | 4,710 (3,854-9,637) | 225 (171-3,128) | 21 | 5 KB of 3.1 GB | 1.2% |
| | Join with 1,000 ids | 9,048 (8,089-9,185) | 2,055 (1,890-2,183) | 4.4 | 113 KB of 3.0 GB | 27% |
| | Join with 30,000 ids | 7,600 (7,451-7,778) | 3,366 (3,037-3,457) | 2.3 | 1.4 MB of 2.1 GB | 153% |
| | Join with a million ids | 7,132 (6,763-7,358) | 7,071 (6,824-7,331) | | The same | 0 |
| | No index | 1,806 (1,670-1,907) | 1,798 (1,589-2,138) | | The same | 0 |
| | No index and no file | 71 (60-87) | 77 (69-90) | | 0 | 0 |
| | Half of all postcodes | 3,467 (3,286-3,779) | 3,901 (3,541-4,160) | | The same | 16 MB |

**The goal of 20 times is missed at 300 million rows.** That was one run, whose vCPUs waited 1,700 s for their host beside 4,875 s of work. It was stopped at its time limit after two queries.
The benchmark then gave its verdict on the answers only at the end, so that run has none. It now stops at the first wrong answer. Every answer of the smaller run was right.

**The join is bound by the source's pages.** A scan costs about 0.4 µs of CPU a row. A scattered row cost the worker 2.1 ms in a table of 229 files, four fifths of it in zstd. In one of 687 files it cost 5.2 ms, and over half
of the samples were in dictionaries. At 300 million rows that is about 120 core-seconds against 6.5, with Trino's and the server's share, so even perfect use of the cores gives about 18. No plan can read under 6.5% of these files.
The plugin's cost follows the answer and the scan's the table, so both goals would be met from about 2 billion such rows (extrapolated).

A covering index reads no page. On 30 million rows and 4 cores, the postcode took 49 ms against 1,137, and the join 369 ms against 2,233, with 40 MB of the index read.

**A range that matches too much was 12% slower**, against a goal of 5%. The server gives up after 16 MB of index. Timed by itself with `LIMIT 1`, that took 108 ms of its CPU at first and 32 ms after ten queries,
so the rest may be the busy machine. That is not shown.

With its only server frozen, one query waited 1 s, and the next eleven did not wait.

## On ten cores, for 0.5.0

This run had 300 million rows, three rounds and 15 warm-ups, with other work on the machine's other cores. **Every timed answer was judged, and was right.** It was stopped before the join with a million ids had ended, and no covering index was tried.

| Query | Stock | Plugin | Gain | Trino's bytes | The nodes' bytes |
| --- | --- | --- | --- | --- | --- |
| A postcode, 214 rows | 4,776 (4,736-7,052) | 231 (137-1,573) | 21 | 14 KB of 10.4 GB | 1.5% |
| Join with 1,000 ids | 6,854 (6,759-7,246) | 953 (813-1,012) | 7.2 | 79 KB of 10.1 GB | 9.9% |
| Join with 30,000 ids | 8,549 (7,817-9,178) | 3,170 (2,983-3,201) | 2.7 | 1.4 MB of 7.0 GB | 116% |
| No index | 2,000 (1,877-2,145) | 1,929 (1,849-2,309) | | The same | 0 |
| No index and no file | 76 (73-83) | 101 (91-112) | | 0 | 0 |
| Half of all postcodes | 4,377 (3,740-4,912) | 4,682 (4,122-4,864) | | The same | 16 MB |

The postcode meets the goal in time by its median only, and misses the one in bytes. The join misses both, for the pages' floor above. Its bytes were 6.6% before, and Spark's rose alike. The cause was not looked for.
The range that matches too much was 7% slower, which is within the spread of three rounds, but is the second such result.
