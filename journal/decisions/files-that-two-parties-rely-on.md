# Files whose life is not their table's

Three losses had only a sentence in the manual. Each came from one party deleting, or keeping, files that another relied on.

| What happened | Now | Turned down |
| --- | --- | --- |
| An imported Iceberg table lost its rows at the source's next rewrite and expiry. | The source's metadata must have `gc.enabled=false`, with which Iceberg refuses to expire snapshots or remove orphans. Another cluster's served metadata has that property and deletes all the same, so it is refused too. | Copying the files is 120 TB for the customer. Setting the property ourselves needs the source's catalog. |
| An export in place lost the table's own files an hour after a compaction. | It copies the files in the store, and names only those that the cluster never deletes. | Pinning them would hold erased rows for as long as the export may live, which nobody tells us. |
| An Iceberg drop with no purge, the only one that Spark can send, left the rows for good, and nothing listed them. | It is a kept drop: listed, readable, and deleted within the period of erasure. | Iceberg keeps the files so that the table can be registered again, and a table in our store cannot be. |

Our own exports allow maintenance, so at first they could no longer be imported. Writing them with `gc.enabled=false` would have stopped the maintenance of every exported table instead.
So we accepted an export to which no catalog had committed. That was wrong: Spark opened such a folder after its import, rewrote and expired it, and the imported table could no longer be read.
Nothing shows whether an export is in a catalog, or will be. Exports now have `gc.enabled=false`, and the import makes no exception. Maintenance then fails with Iceberg's own message until its owner sets the property, which loses nothing.

A plain folder of Parquet files has no such property, so its owner must still leave the imported files alone.

**Tests.** `RegisterTest`, `ExportTest` and `JavaWriteTest.aDropWithoutAPurgeKeepsTheRowsForTheirPeriod`.
