# A column with no value refused a folder

**Found by** an outside test of users' files (`journey/14`). pandas stores a column of nulls as `double`, and DuckDB as `int`, so no table took a folder with one such day.

**Cause.** Only Arrow's null type fitted every column.

**Fix.** A new table takes its types from the files that have values. Where a column has none and does not fit, the file's binding names it, and it is read as that null type. So its pages are still read, and a value that the footer denied is an error. Reading it as absent would have been shorter, but [footers lie](a-deletion-believes-false-statistics.md). Iceberg clients get the guard that the null type has.

At first the empty columns still widened the type, and a tester turned bytes into text with one.

**Cost.** One field in the binding of such a file. An earlier release could not read it, so files in place need feature level 5. Uploads work at any level.

**What is left.** A struct does not count if only some of its fields are empty. Files with no statistics, and integers that became `double`, were [mended later](a-missing-value-changed-a-columns-type.md).

**Test.** `UnclearInputTest.aColumnWithNoValueFitsAnyType`.

## Iceberg clients were then refused

**Found by** a tester of that fix. One such file made PyIceberg, Polars and Spark fail on the whole table until a purge, as did a column of Arrow's null type.

**Fix.** Plans and manifests give a copy of such a file, as they do for false bounds. The first read writes it.

**Left.** A list or struct with no value does not fit a plain column, since the reader keeps a field's shape.
The limit of 256 files or 64 MiB was [lifted later](a-missing-value-changed-a-columns-type.md).

**Test.** `test_a_column_with_no_value_is_read_as_null_whatever_its_type`, with PyIceberg and Polars.
