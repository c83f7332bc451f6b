# Engines read a file in their own ways

A connector promises the rows of the ordinary scan. Its tests let the engine write the table, with default settings, so the engine and
Tidemark always agreed on what a file holds. Comparing queries with and without indexes on other files, on MinIO, showed where they do not.

| File | The engine | Tidemark | Result |
| --- | --- | --- | --- |
| Delta, written in Spark's `LEGACY` mode, with 0001-01-01 | Shifts the Julian day back | Refused the value, but indexed it as stored | `d = date'0001-01-01'` found nothing, and `verify` said exact |
| Iceberg, no field ids, `Code` for the column `code` | Trino ignores case | Null, as in Spark | Nulls, and a filter found nothing |
| The same, an INT96 time that ends in 1,700 ns | Trino rounds to 2 µs | Cuts to 1 µs, as Spark does | Another time, and a filter found nothing |

**Legacy days.** Indexing them as stored is right for Iceberg, whose readers do not shift, and Delta inherited that rule. Spark's legacy
files in a Delta table are now bound as `unchecked`, so such a key fails as its value does, and Spark scans. Converting
needs the writer's zone rules, and [came later](a-legacy-date-stopped-a-delta-index.md). Hive's files are left alone: `unchecked` would
also refuse their nanoseconds, and Spark 4 does not shift them by default.

**Trino.**

| Option | Against it |
| --- | --- |
| No index on a table with a name mapping | Every migrated table loses the plugin |
| Note each file's oddities when it is followed | Files that 0.4.0 followed have no note, and a footer does not show nanoseconds |
| Doubt the timestamps, and the columns that a mapped file does not bind | Chosen. It needs only the bindings, but also doubts a column that was added later, and times with no nanoseconds |

An index is judged by all of the table's bindings, and a column of the answer only by those of the files with matches. Tables with no name
mapping pay nothing. The cost on a large migrated table was not measured.

**Two of our own features together.** With the extension on, a filter on a table of the `/iceberg` catalog gave no rows. That catalog had
planned copies of the matches, and the extension takes a file that the scan lacks for one that was pruned. It now leaves a scan with a copy
alone. Refusing all such tables on the server would have cost their joins the index.

**Seeds.** `TABLESAMPLE ... REPEATABLE` and `rand(4)` above an indexed scan drew other rows, since it has other partitions. They now get no index.

**Flink** decoded a key's bytes leniently, so `61 FF` found the row of `a` and U+FFFD. JSON cannot name such a key. Matching nothing
would miss its row in silence, so the job fails.

**The wrong guess** was that changes would be the weak place. Sixteen statements on three kinds of Iceberg table and fourteen on two kinds
of Delta table, six of them beside a rival commit, gave the same rows and the same conflicts as on twins that were not followed.
