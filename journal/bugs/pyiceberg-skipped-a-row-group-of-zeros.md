# PyIceberg skipped a row group of zeros

**Found by** an outside test of clients, as a lead that stock PyIceberg then confirmed.

**How it showed.** `x IN (0.0, 5.0)` gave no row of an imported file in which every `x` was `0.0`. `x = 0.0` gave them all.

**Cause.** Parquet's bounds of such a row group are `-0.0` and `0.0`. Arrow appears to take them for one value, `-0.0`, which its test of a list tells from `0.0`.

**Fix.** PyIceberg uses no statistics of a file that has deletes. So if a list on a floating-point column has a zero, its plan gives each file a delete file whose position is past the last row.

**Cost.** Such a plan writes a small object for each file that has no deletes, and PyIceberg skips no row groups in it.

**Test.** `test_a_list_with_zero_finds_a_row_group_of_only_zeros` in `interop/pyiceberg`.

**What remains** (`known-bugs/iceberg/41`). A followed table has no such guard. The same delete file would have to lie in our store, which a reader of the source may not reach, and that was not built. A file that Spark wrote was read rightly, and one that pyarrow wrote was not.

Followed tables got the guard [later](pyiceberg-missed-followed-nan-and-zeros.md).
