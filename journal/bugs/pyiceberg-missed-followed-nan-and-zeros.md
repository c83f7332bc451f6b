# PyIceberg missed a followed table's NaN and zeros

**Found by** an outside test of the manual's caveats (`caveats/17`, `iceberg/41`).

**How it showed.** `x IS NAN`, `x != 1.0` and `x IN (0.0, 5.0)` missed rows of files that pyarrow had written. The new test also showed `NOT (x > 0.5)` missing a NaN between other values.

**The cause.** Arrow takes all values of a row group to lie within its bounds, which leave NaN out. Our plan also turned a negated bound into one that no NaN meets, and so dropped the file.

**The fix.** `SourceStatistics` works out which of these faults the filter can meet, and looks for them in the planned files: in the footer, and then in the row groups that it leaves in doubt. Such a file gets [the delete file that makes PyIceberg ignore statistics](pyiceberg-skipped-a-row-group-of-zeros.md). A client that may not reach our store is refused instead. No bound rules a file out for `!=`, `NOT IN` or a negated bound unless it is known to have no NaN.

**The cost.** For such a filter each server reads each planned file's footer once, and for a negated bound often the column. The refusal also meets a few filters that would have been right, such as `x != 5` on a group of 1.0 and NaN.

**The test** is `FollowedTest` in `interop/pyiceberg`.

**Cleanup deleted that delete file**, as a test of this fix found, so scans of a partitioned table failed with `FileNotFoundError`. The file must spell its path as the source does, such as `file:/lake` or through a link, and cleanup took that for the path of an expired file. `NamedFiles` now resolves a path that it does not know as the follower does. The test is `NamedFilesTest`.

**Spark's files still lost their NaN** to `NOT (x > 2)`, on our own tables too. Their upper bound is NaN, which we took for safe, but Arrow skips by the lower bound. A followed file is now searched if either bound is a number. On our own tables such a filter gives the delete file to every planned file of another writer, which costs a put for each. The test is `test_a_negated_bound_finds_a_nan_that_is_the_upper_bound`.
