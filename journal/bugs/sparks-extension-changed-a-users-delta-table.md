# Spark's extension changed values in a user's Delta table

**Found by** an outside test of Spark (`spark/01`, `spark/03` and `spark/05`).

**How it showed.** An `UPDATE` of one column stored null over another's default, or shifted its dates. A `MERGE` missed its match in a partition of empty text, and left the key twice.

**The cause.** The extension gave Spark our reading of a row unless it knew of a difference, and a change then stored that row. Each earlier fix had added one more exception.

**The fix** has two parts.

- `DeltaReading` lists the settings, options, field metadata and spellings of partition values under which the two readers are known to agree. Anything else is neither a condition for the index nor sent as a value.
- In a statement that writes (`Statement.stores`), only the columns of the index's condition come from Tidemark. Spark reads all others from the files that have matches. Where the scan has each row's address, as Iceberg's changes that merge on read do, `PickedRows` passes on only the planned positions.

Giving writes only files was the first idea. Scattered keys touch every file, so no `MERGE` would have gained anything.
A Delta scan lists all of its table's columns, so the extension now works out which ones the plan reads. My first version counted the scan's own list as a use, and every `UPDATE` scanned.

**The cost.** A write that keeps other columns of its rows reads the files with matches whole, as does `INSERT ... SELECT`. That was not timed. `MERGE ... UPDATE SET *` and `DELETE` by indexed columns need no other column.
A column with a user's own metadata gets no index.

**What is left.** Tidemark's own lookups give null for a column that a file lacks, as Delta's protocol says, also where Spark fills in a default.

**The tests** are in `SparkExtensionTest`: `aDeltaFieldWithUnknownMetadataIsReadBySpark`, `aMergeFindsItsMatchInAPartitionOfEmptyText`, and for the kind
`aSettingOfTheReaderThatIsNotKnownToBeHarmlessMeansAScan` and `whatAStatementStoresIsReadBySparkAndTheIndexSaysWhere`.
