# Iceberg's generic reader swapped columns

An outside test read a file with no field ids and another column order through `IcebergGenerics`. With `warehouse=manifests` or `caseInsensitive()` it swapped two columns.

**Cause.** That reader has no name mapping. The guard is in plans, and knows the reader only by its default for letter case.

**Fix.** Partial. With `warehouse=manifests`, a table that has such a file is planned on the server, where the guard refuses it.

**Cost.** On such a table, Spark's streams and Spark with `spark.sql.caseSensitive` need `warehouse=streams`.

**Test.** `ManifestReadersTest.columnsInAnotherOrderAreNotSwapped`. `known-bugs/iceberg/known-07` still shows the rest.

**What cannot be guarded.** A proxy recorded the requests. With `caseInsensitive()`, the generic reader's plan has the same fields and client version as Flink's, which reads the file rightly. Only their lists of accepted encodings differed, and those follow the jars at hand. Refusing one refuses the other, for ordinary imported folders.
The reader is as wrong without Tidemark. After Spark's `add_files` of that file into a Hadoop catalog, Spark read `from>to` and `IcebergGenerics` read `to>from`.

**One reply can serve both after all.** Where the files are too many to copy, each page of a plan begins with a file of no rows and no field ids, which has the wrong shape at every position (`PositionalReaders`). A reader that goes by position fails on it, and Spark and Flink go by name and pass. Our writer used to give such a file the id -1, which Java takes for an id.
That costs a put, and one more footer for each page. The generic reader's error is Iceberg's own, and says little. The test is the one above. With `warehouse=streams` there is no plan, and the script now shows that. The same file in manifests would shift the places by which running streams count, so we left it out there.

**Later.** The readers that were still misled [are now refused](misleading-files-were-served-when-too-many-to-copy.md).
