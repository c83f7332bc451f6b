# Why Spark scans a range of days more slowly on our own tables

A day or a week took 40 to 100% longer than on the same files as an Iceberg table with a partition for each day. I had blamed reading the time column and waiting for settling. Both guesses were wrong.
Spark reads that column on the plain table too, and our plan of a day or a week takes only 10 to 50 ms longer than its own.

Cells are median milliseconds of `interop/bench sql`, plain table first and then our own, over 14 to 30 rounds by turns. Each column is one run, and only figures within a run compare well.

| Query | `e2823123` | With residuals | Again | `a27b617e` |
| --- | --- | --- | --- | --- |
| A week by status | 1,341; 1,799 | 1,394; 1,722 | | 1,265; 1,723 |
| A day by status | 409; 708 | 427; 662, while profiled | 472; 812 | 358; 487 |
| A week joined with depots | 1,028; 1,670 | 810; 1,262 | | 920; 1,324 |
| The same day in every round | | | 431; 398 | 381; 414 |
| 24 hours from noon | | | 634; 656 | 741; 762 |
| An hour | 310; 314 | | 280; 296 | 262; 279 |

## The bytes

Iceberg Java checks each task's residual filter against the column's dictionary, which it reads a second time. On the plain table the partition leaves no residual. Now a bound that a file's statistics prove becomes a test for null,
which needs no count of nulls and so no new stored field. A week reads 30 MB in place of 65, as on the plain table. The gain in time is within the difference between runs.

## The time

Spark drops a bound from its own plan only if every partition spec of the table decides it. Otherwise it compiles the bound into the scan's code as a constant. So each new day is a new class, which the JVM must warm up again,
while the plain table runs one class for all days. A profile showed calls in that loop that were not yet inlined, and two controls agree. The gap closes to under 10% when the day stays the same, and when the range begins at noon, so that the plain table needs the bounds too.

| Option | Verdict |
| --- | --- |
| Residual filters | Taken, but Spark uses them only to skip row groups. |
| Serve a spec by day that the files do not have | Spark would trust it for filters and joins. A file with rows of several days would have to be planned once for each, with the other days' rows as position deletes, and late events put such rows in most files. Writers would get the spec too. Not built. |
| Real partitions by time | The cure, but writers, compaction and the stored records would all have to keep them. Not built. |
| Follow the partitioned table | It keeps the source's specs, and is within 10% on whole days that have no deletes. |

A followed table's plan takes 10 to 40 ms longer than the plain table's, and up to 85 ms with deletes. It asks the source's catalog once more, since its client may have loaded a newer schema through another server. That is 11 to 13% of the shortest query.

The manual's figures of `a27b617e` are from two runs, with `--queries 12 --seconds 60` for the short scans and `--queries 2 --seconds 3` for the rest. Other work ran on the machine's other cores.
