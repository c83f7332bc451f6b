# A purge erased the old version of a lost list

**Found by** a tester, with `tools/09`. A list of replaced files was deleted by mistake in a versioned bucket. A purge erased its old version, and in the same reply said to restore it.

**Cause.** Erasure spared only the objects that the table's state names, and no state names those lists.

**Fix.** It also spares what `ReleasedFiles.awaited` holds for, [as a backup does](a-backup-deleted-what-the-store-had-lost.md). The old version goes once the operator has given the list up. Until then a purge names the loss.

**Test.** `PurgeTest.theOldVersionOfALostListStaysUntilItIsGivenUp`.

**Cost.** Two listings in each erasure of old versions.
