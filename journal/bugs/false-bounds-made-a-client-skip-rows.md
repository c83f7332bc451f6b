# False bounds made a client skip rows

**Found by** an outside test of the manual's caveats (`caveats/15`).

**How it showed.** PyIceberg missed a row of a categorical column that fastparquet had written, though a lookup found it.

**The cause.** fastparquet takes such bounds in the order of the categories. We ignore them, but the client's reader does not.

**The fix.** For a table of our own, such a column is compared with its bounds, and a file that breaks them has a quirk. A plan that filters on that column is then refused, and a purge mends the file. The first version refused every read of the file, also those that were right.
A followed table kept the bug at first. Its manifests repeat the bounds and do not name the writer, so a plan would have to open every file that it rules out, and then copy those that mislead. Files that were taken in earlier are not inspected again.

**The cost.** The categorical columns of fastparquet's files with statistics are read once.

**The test** is `HiddenNaNTest.soIsAValueThatFastparquetLeftOutOfItsBounds`.

**Later, the rows instead of a refusal.** A plan now names a copy of such a file, and so do an own table's manifests. Beyond 256 files or 64 MiB the plan is still refused.

For a followed table, `SourceStatistics` finds the files. fastparquet writes no field ids, so only a source with a name mapping can have them. Each server reads the footers of such a source's files once for each manifest, and then the filter's columns of those that fastparquet wrote. They are planned by their partitions alone, and handed out as copies or refused.
Marking them at take-in would have been free. It lost because tables that are followed already have no marks, and each filtered plan would wait for the follower.

Above 4,096 files, each manifest's first file speaks for the others, so one such file among another writer's goes unnoticed there. So does any for a client that reads a source's manifests. The test is `test_false_bounds_hide_no_row`.

**No file speaks for another any more** (`caveats/72`). A server reads every footer of the manifests that a plan with a literal needs, if the source has a name mapping. That costs two small reads for each file, once for each server and manifest. We reckoned on minutes for millions of files, and were wrong. In an outside test with 40,001 files in one manifest, on a mock of S3 at 30 ms, the first plan gave no reply in 120 s, where 461ac376 took 4.9 s (`iceberg/82`). The test is `test_false_bounds_are_found_among_thousands_of_another_writers_files`.

**Take-in now marks the writer** (`iceberg/82`). It reads each footer anyway. A file with no field ids whose writer is not fastparquet gets the revision 2 in its binding, which `TrueBounds` explains. Earlier releases read that as they read 1, so it needs no feature level. A file with field ids needs no mark.
A plan asks the table's state first, and does not wait for the follower. It opens only fastparquet's files, those that an earlier release took in, and those that the table does not have. The first two kinds take one request each, up to 256 at a time.
**Still so.** Nothing marks an earlier release's files later, so each server reads those footers once. The test is `test_a_plan_does_not_open_a_file_whose_writer_is_known`, which failed before.
