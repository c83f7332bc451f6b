# One unreadable value failed all lookups of its index

**Found by** an outside test of files, `files/54`. A later file had one INT96 time with nanoseconds. Lookups of any time failed, even once that row was deleted.

**Cause.** No worker can index the file, so it stays debt, and a scan of debt converted every row's value.

**Fix.** When such a scan fails on a value, the lookup reads only the rows that it needs, as a scan of rows would. Dead rows are not needed.
Nor are those that cannot match: a second pass takes a time with nanoseconds for its microsecond, and pandas' NaT for null. If a value has no such place, every live row is needed. A needed row that cannot be read still gives the error, with the file's name.

**What remains.** The file stays debt until its row is purged. INT96 times are [now cut](one-int96-time-stopped-an-index.md), and no longer count.

**Cost.** Up to three passes over that file's indexed columns for each lookup. Sound files cost nothing more.

**Tests.** `DebtRunsTest.aValueThatCannotBeReadFailsLookupsOnlyWhileItsRowIsLive`, and `UnreadableValuesTest.aSearchCanTellWhereATimeWithNanosecondsWouldLie`.
