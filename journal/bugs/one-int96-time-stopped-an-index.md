# One INT96 time stopped an index

**Found by** `files/90` and `files/91`. One time with nanoseconds in a large import kept its file unindexed, and failed lookups and deletions near it. In a small file it refused the import. A followed table read the same file without complaint.

**Cause.** An import used to read every INT96 column, and so could [refuse such a time](values-that-a-footer-hides.md) before the table existed. Once imports read only footers, the refusal moved into every later read.

| Option | Verdict |
| --- | --- |
| Read the column at import again | INT96 is Spark's default, so most large imports would read a whole column before they begin. |
| Index the file without that row | Every reader would need a list of the rows that an index lacks. |
| **Cut to microseconds** | Spark and Iceberg's readers give that value, and followed tables already did. |

**Fix.** INT96 is cut on every route. A column that is declared `long` keeps the nanoseconds, as before.

**Two exceptions.** Two keys that differ only in nanoseconds would become one, and one row would replace the other. So an INT96 key column is read when its file is taken in, whatever its size, and nanoseconds refuse the file. The reader of uploads knows no key, so there it holds for every required column.
Trino rounds where Spark cuts, so its lookups in followed tables still ask for exact times, and scan if they meet such a value.

**A bug of this fix.** We took it that all Iceberg readers cut alike. PyIceberg showed the cut time, but filtered by the uncut one, so `at = ` that time found nothing. Before 1970 it also cut upwards. Large imports had that already. It now gets copies of such files, and other readers get the files themselves.

**A wrong guess.** We expected to delete the search for unreadable values. It is still needed for 64-bit timestamps with nanoseconds, numbers that overflow, the Julian calendar and fastparquet's NaT. The writers of the first read their nanoseconds back, so cutting those would give a value that they never had.

**Tests.** `TakeInTest.nanosecondsOfInt96AreCutInRowsAndKeys` and `nanosecondsInAKeyAreRefusedInAFileOfAnySize`, `ForeignTimesTest`, `test_an_int96_time_is_filtered_by_its_microsecond`, and the two scripts.
