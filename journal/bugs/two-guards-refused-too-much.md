# Two guards refused what had worked

An outside test found both with stock clients. Each is narrower now, and neither is gone.

## A NaN ended a Spark stream with `warehouse=manifests`

**Cause.** A load [makes Java plan on the server](java-missed-rows-by-manifests.md) if a file would mislead it. Spark's stream then asks the scan for a `FileIO` that only a plan makes.

**Fix.** Partial. A NaN counts only in a row group whose upper bound is a number. Spark and Flink write no such bound beside a NaN, and Spark finds that NaN with no plan. It costs one footer for each file and column, and saves reading the other row groups.
A NaN in a path does not count either. Its plan failed every query, since Java cannot parse such a partition (`known-bugs/iceberg/37`), and `aNaNInAPathIsReadFromManifests` tests that.

**Test.** `ManifestReadersTest.aTableWithAFileThatWouldBeMisreadIsPlannedOnTheServer`. Its NaN was one that misleads nobody, so it now has both kinds and reads the rows.

**What remains** (`known-bugs/iceberg/33`). A stream and a query load a table with the same request, and the stream fails before it sends another. Dropping the guard would make queries miss rows in silence, which is worse than an error that `warehouse=streams` ends.
Unreadable bounds in the manifests would fail only filters on the column, but also those that are right, and Trino's statistics.

## PyIceberg's upsert failed beside `hour=0`

**Cause.** A file whose path PyIceberg would misread [fails whoever opens it](pyicebergs-overwrite-only-appended.md). Manifests had no statistics, so an upsert by `id` opened every file.

**Fix.** Partial. In PyIceberg's manifests such a file has the bounds of its footer (`FooterBounds`), so keys outside them pass it by. It costs each server one footer for each such file.

**Test.** `test_an_upsert_passes_over_such_a_file_if_its_bounds_exclude_the_keys` in `interop/pyiceberg`.

**What remains** (`known-bugs/iceberg/34`). Keys within the bounds still fail, and so do over 200 keys, for which PyIceberg uses no bounds. These ways were thought through from its source, and not built:

| Option | Verdict |
| --- | --- |
| An entry that only a filter on `hour` opens | A filter only narrows what is opened. |
| A partition or bounds that throw when they are tested | `inspect.files()` throws on them too, and for bounds so does `add_files`. |
| A short list of partition summaries | It also fails the overwrite of a new hour. |
| A default of 0 for the column | An append that omits the column would write 0 for null. |

**Later.** Most of what remained was [removed](guards-for-iceberg-clients-failed-open.md).
