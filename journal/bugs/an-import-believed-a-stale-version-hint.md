# An import believed a stale version hint

A tester registered an export in a catalog, as the command advises, appended and deleted there, and imported the folder. The import took the export's first snapshot with no error, so one row was missing and one was back (`tools/04`).

**Cause.** An export writes `version-hint.text`, so that Hadoop's readers find it. Other catalogs never touch that file, and name their metadata `00001-UUID.metadata.json`. The import followed only the names `vN`.

**Fix.** A folder is refused if it has a metadata file with a catalog's kind of name that the hinted metadata does not list among its earlier ones. The message asks for the file that the catalog names. Taking the highest such file would be a guess, since it may be of a commit that failed. It costs one listing of the metadata folder.

A table that is followed through a Hadoop catalog is not checked in this way, since its owner has said which catalog decides.

**Test.** `ExportedTablesTest.anExportsFolderIsRefusedOnceACatalogHasCommittedThere`.
