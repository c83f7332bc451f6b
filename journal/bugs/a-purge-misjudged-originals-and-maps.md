# A purge misjudged originals and maps

Outside tests of erasure found three wrong reports.

| Script | What happened | Cause | Fix |
| --- | --- | --- | --- |
| `operator/70` | A registered original was not named, though it held an erased row. | In a table with no key, a file that compaction joined with no dead row was forgotten. A later deletion by condition can take its rows. | Every such file is listed, with the instant at which it left. It is named once the table's last deletion is later. |
| `caveats/30` | A list of originals was lost with its witness, and nothing was named. | Only the witness said that there was a list. | Lists have numbers, and the table's state has the last. |
| `stores/15` | Maps of pages were called foreign objects. | The report did not know their folder. | A map is judged with its file. |

The first two need feature level 5. Files that were forgotten before stayed unknown until [the migration](what-earlier-releases-left-in-the-store.md) looked for them. After any deletion all the earlier originals are named, since nothing says which of them had the row.

An operator used to end the report of a lost list by deleting its witness. That is the very state of `caveats/30`, so the report then asks for an empty object instead.

**Cost.** A table with no key now keeps the path of each replaced import in the store, as a keyed one does. A report reads the lists once more.

**Tests.** `ErasureTest.anOriginalThatWasJoinedBeforeTheDeletionIsNamed`, `RepairTest.aPurgeSaysThatAListOfReplacedFilesIsDamagedOrLost` and `UnlistedImportsTest.aMapOfAFileInUseIsNotNamed`.
