# Iceberg's generic reader swapped columns

An outside test read a file with no field ids and another column order through `IcebergGenerics`. With `warehouse=manifests` or `caseInsensitive()` it swapped two columns.

**Cause.** That reader has no name mapping. The guard is in plans, and knows the reader only by its default for letter case.

**Fix.** Partial. With `warehouse=manifests`, a table that has such a file is planned on the server, where the guard refuses it.

**Cost.** On such a table, Spark's streams and Spark with `spark.sql.caseSensitive` need `warehouse=streams`.

**Test.** `ManifestReadersTest.columnsInAnotherOrderAreNotSwapped`. `known-bugs/iceberg/known-07` still shows the rest.

**What cannot be guarded.** A proxy recorded the requests. With `caseInsensitive()`, the generic reader's plan has the same fields and client version as Flink's, which reads the file rightly. Only their lists of accepted encodings differed, and those follow the jars at hand. Refusing one refuses the other, for ordinary imported folders.
The reader is as wrong without Tidemark. After Spark's `add_files` of that file into a Hadoop catalog, Spark read `from>to` and `IcebergGenerics` read `to>from`.
