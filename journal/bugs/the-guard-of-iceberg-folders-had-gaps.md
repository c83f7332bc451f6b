# The guard against an Iceberg table's data folder had gaps

**Found by** a tester of [that guard](a-partition-of-a-delta-table-was-imported.md). It let in 35 replaced rows of a Hadoop table, and a deleted row of a table with one snapshot. It also refused plain Parquet beside another program's `metadata/`.

**Cause.** It judged by the first 100 names, which were all `.crc` files. It took one snapshot for proof of no deletes, which is false after an expiry. And it took any `.metadata.json`, or a listing that failed on a link, for Iceberg.

**Fix.** It looks at 10,000 names, and refuses for a second manifest list or a second manifest. Deletes always have a manifest of their own.

The same tester found that the guard failed an import whose credentials may list only its own folder. A denied listing now counts as no log, as in 0.3.0. `ImportPolicyTest.credentialsNeedListOnlyTheImportedFolder` checks that.

**Cost.** Up to ten pages of a listing. The data folder of a table with one snapshot and several manifests is now refused, and must be imported by its metadata file.

**Tests.** Three cases in `ImportPolicyTest`.
