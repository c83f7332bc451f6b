# Spark's purge deleted a followed table's source

An outside test of query engines ran `DROP TABLE ... PURGE` on a followed table. Spark deleted every file of the source.

**Cause.** Spark purges by itself unless `gc.enabled` is false, and it was served the source's properties.

**Fix.** A followed table is served with `gc.enabled=false`, which the removal of orphans and the expiry of snapshots also obey. Its location is the table's `incoming` folder and its properties name no place to write, so a refused write leaves nothing among the source's files.

**Cost.** None.

**Test.** `FollowTest.aClientNeitherDeletesNorWritesAmongTheSourcesFiles`.

The first try redirected writes with `write.data.path`. Users copy properties to new tables, whose files cleanup would then have deleted.
