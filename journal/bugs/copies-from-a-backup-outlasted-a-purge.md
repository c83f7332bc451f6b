# Copies from a backup outlasted a purge

**Found by** a tester, with `backups/12`. After a store was retired, a backup's `tables/` was copied into the main store. The copies of other stores' objects kept erased rows through two purges.

**Cause.** A listing joins all stores, but a deletion went only to the store that the name belongs to.

**Fix.** Once a store is retired, the stores that take over its names are listed for every folder of a table, and get every deletion. Remembering where an object was listed would not do, since workers list and servers delete. A copy that is put into a wrong store in another way is still named under the right store's address, and not deleted.

**Test.** `BackupTest.aBackupFillsInForARetiredStore…`, with the runbook's own command.

**Cost.** In such a cluster, up to two more requests for each listing and each batch of deletions.
