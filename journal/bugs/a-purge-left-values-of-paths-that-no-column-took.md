# A purge left the values of paths that no column took

**Found by** a tester of the fixes to erasure. In an imported Iceberg table that is partitioned by `customer`, the name stayed in a manifest and in a list of released files, and the purge named nothing.

**Cause.** The search went by the property of columns that come *from* paths. Iceberg's files hold their partition's columns too, so it was empty.

**Fix.** It also runs for a table that has a file with a `name=value` folder, or any released file.

**Cost.** One small listing in each round of cleanup, and such tables' manifests are read as those of imported folders are.

**Test.** `ErasureTest.valuesInPathsThatNoColumnTakes`.
