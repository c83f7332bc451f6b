# Keeping the nanoseconds of INT96

**The problem.** Hive and Impala write INT96 times with nanoseconds. A table reads them to the microsecond, and [a compaction made that cut final](../bugs/a-compaction-dropped-the-nanoseconds-of-int96.md). The options were judged by reasoning, and none was timed.

| Option | Verdict |
| --- | --- |
| Refuse such files at the import | It must read every INT96 column first, which [was given up](../bugs/one-int96-time-stopped-an-index.md) because that is Spark's default type. |
| Refuse the rewrite until the owner allows the cut | A purge would fail, and an erasure with a deadline would miss it, until someone chose between two losses. |
| Never call the original released | It holds the erased rows. |
| A hidden column for the remainders | All readers get right microseconds, but no reader can put the times together again. |
| **Write the column as INT96 again** | Chosen. Nothing is refused, and no option is needed. |

The output is like an imported file: it has the quirk `CUT_TIMES`, so all that guards such files guards it. Release 0.6.0 reads it, and no level is needed. A lost output is written again in the form that its quirk tells, so those of 0.6.0 can still be repaired.

## Costs

- A compaction reads the INT96 columns of an unchecked or quirky input twice. Other files, and tables with no INT96, pay at most an earlier read of the footer.
- The column has no bounds in that output, even for rows that came from other files.
- A purge no longer ends the copies that PyIceberg needs. It passes over files that have only this quirk, or it would rewrite them for ever.
- Flink cannot read the output, so [every plan names a copy of it](../bugs/flink-could-not-read-a-compacted-table.md).
- A worker of 0.6.0 still cuts, until it is upgraded.

## Trino

Trino names only Iceberg's library, as Spark does, and reads manifests where Spark asks for a plan. So the manifests of a Java client name copies. Writing them already inspected the same pages, so a table with no nanoseconds pays nothing.
Copying a large table whenever Spark opens it would be useless, so the usual bound of 256 files or 64 MiB holds. Beyond it the manifests are withheld, and the missing one's name tells Trino to set `warehouse=manifests`, which copies them all.

An export with `--in-place` still names the users' own files. Their readers see there what they saw in the lake.
