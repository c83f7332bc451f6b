# A column with no value refused a folder

**Found by** an outside test of users' files (`journey/14`). pandas stores a column of nulls as `double`, and DuckDB as `int`, so no table took a folder with one such day.

**Cause.** Only Arrow's null type fitted every column.

**Fix.** A new table takes its types from the files that have values. Where a column has none and does not fit, the file's binding names it, and it is read as that null type. So its pages are still read, and a value that the footer denied is an error. Reading it as absent would have been shorter, but [footers lie](a-deletion-believes-false-statistics.md). Iceberg clients get the guard that the null type has.

At first the empty columns still widened the type, and a tester turned bytes into text with one.

**Cost.** One field in the binding of such a file. An earlier release could not read it, so files in place need feature level 5. Uploads work at any level.

**What is left.** A footer with no statistics shows no such column. Nor does a struct count if only some of its fields are empty. pandas' integers that became `double` for one null are refused, since it may have rounded them.

**Test.** `UnclearInputTest.aColumnWithNoValueFitsAnyType`.
