# Cleanup deleted another program's files

**Found by** a tester of the fixes to erasure. In a store at the root of a shared folder, `incoming/<32 hex digits>/invoice.pdf` was gone after a day. No release had it.

**Cause.** The search for creations that 0.3.0 had staged believed a folder's name and the absence of a log.

**Fix.** It takes a folder only if every file in it is named as Iceberg's writers name theirs: below `data/` or `metadata/`, with a UUID. The deletion is logged.

**Cost.** What an unusual Iceberg client staged under 0.3.0 stays.

**Test.** `StagedTablesTest.anotherProgramsFolderIsLeftAlone`.
