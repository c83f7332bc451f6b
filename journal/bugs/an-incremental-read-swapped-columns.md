# An incremental read by Java swapped columns, and missed a UUID

**Found by** a tester (`sql/06`).

**How it showed.** With default options, `IcebergGenerics` gave the recipient as the sender of one imported file, and no row for a UUID that another had.

**The cause.** Copies for Java's manifests were made only for clients that ask for manifests. Others were taken to scan by a plan, but no incremental read asks for one.

**The fix.** Every Java load but that of `warehouse=writers` judges the files that its listed snapshots added. A copy appears only in the list of the snapshot that added the file, which is the one that an incremental reader takes it from. Judging all the table's files, as for `warehouse=streams`, would have walked a huge table at each load.

**The cost.** Only a table with another writer's files pays, and only if those lack field ids or it has UUIDs or floating-point columns. A server then reads each new file's footer and such columns once, also for a writer's load. That was not timed.

**What stays.** Over 256 such files or 64 MiB, none is copied. Iceberg has the same faults on a plain table, and Spark's and Flink's streams, which are right, send the same requests.

**The test** is `ManifestReadersTest.anIncrementalReadWithDefaultOptionsSwapsNoColumnsAndMissesNoUuid`.
