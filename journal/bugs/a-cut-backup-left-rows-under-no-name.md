# A cut backup left rows under no name

**Found by** a tester, with `backups/13`. A run was killed while it copied a new table. In the restored store no cleanup or purge came to those files.

**Cause.** Only the catalog leads to a table's objects, and its entry is written last.

**Fix.** A run notes the table before its first object. A server that starts on a copy deletes all of a noted table that has no entry. The tester proposed a note for `StagedTables`, but its first round comes after a minute, and it spares a table that has objects and no log.

**Test.** `CutBackupTest.aTableThatComesOrGoes…`.
