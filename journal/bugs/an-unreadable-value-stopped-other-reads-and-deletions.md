# An unreadable value stopped other reads and deletions

**Found by** outside tests of files, after [the first fix](one-unreadable-value-failed-all-lookups.md).

**Causes.** An overflowing number and a legacy date had no rounded key, so every lookup needed their rows. A row that was replaced or deleted by key is only in doubt until its key is read, and its values were converted with that key. That was reported for included columns, but lookups that fetch rows had it too. A deletion converted every value of its column.

**Fix.** An overflowing number lies at the end of its type. A legacy time stands for all times before the calendars agree, since the one that was meant depends on its writer's zone. A covered row is checked after it has proved live, and a failed fetch is repeated with only the live rows. A deletion takes a row that is dead or lies well inside its range, and reads only those that are unclear. Rounding alone would have deleted 100000 for the condition `= 999`.

**Cost.** Sound files cost nothing more. A failed fetch reads its rows' keys once more, and a deletion makes up to four passes over that file's column.

**What is left.** The file stays unindexed until a purge. A deletion whose bound is the rounded value fails, also while the row's delete by key is in doubt.

**Tests.** `UnfitValuesTest`. `DebtRunsTest` used to expect that a lookup of 1 fails beside 100000. It now expects the rows, and the error for 999.

**A bug of this fix.** An outside test found that a deletion up to a type's least value left a row whose number lay below that, since the number was rounded up onto the excluded end. Such a number is no longer rounded, so its file gives an error as before. The test is `IntegralConversionTest`.
