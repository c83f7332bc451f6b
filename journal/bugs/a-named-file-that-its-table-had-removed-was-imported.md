# A named file that its table had removed was imported

**Found by** a tester of [the guard of such tables' folders](a-partition-of-a-delta-table-was-imported.md). `tidemark import t delta/*.parquet` took both versions of a row.

**Cause.** Only a folder was checked for a log, and a shell's `*` names files.

**Fix.** `LoggedFiles` looks for a log in and above the folders of an import's files. Refusing them all would have stopped those who name exactly a Delta table's live files, which was always right.

| Log | What happens to a named file |
| --- | --- |
| Delta Lake, or a Spark stream | `FileActions` reads the log from its end back to a checkpoint. A file passes if it was last added, with no deletion vector. |
| Hudi, or Iceberg with a history | It is refused. Only Iceberg's catalog knows the current snapshot, and Hudi's changes lie in log files of their own. |

`tidemark write` still takes any file's rows, and so does a commit that registers files and is no import.

A tester of this fix found two gaps. Iceberg's layout for object stores has hashed folders beneath `data/`, so any `data/` above a file now counts. A new table's folder of links was not held to the logs around the files behind them.
Files that `write.data.path` puts away from their table were taken [until later](files-under-an-iceberg-data-path-were-imported.md).

**Cost.** An import makes up to five more requests for each folder in its files' paths, 128 at a time, and reads the log if there is one. Not timed. A file that only a version 2 checkpoint of Delta lists is refused.
A log outside the allowed places, or one that the credentials may not list, is not seen.

**Tests.** The three cases `aNamedFileOf...` in `ImportedValuesTest`. Their logs are written by the test, not by Delta Lake or Spark.
