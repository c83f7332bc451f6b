# A restore gave nulls in converted files

**Found by** reading the code, and reproduced with a hand-written log. A Delta table that was converted from Iceberg finds its fields by id. If a column had been dropped before the table was followed, and `RESTORE` brought it back, it was null.

**Cause.** A file was bound once, by the ids that the table had then.

**Fix.** After a restore, a replacement or a hole in the log of such a table, files are bound again, as after a new name mapping in Iceberg. Those whose fields all have Delta's own physical names are spared.

**Cost.** One list of files then, and the footers of converted files. If a binding changes, its file is indexed again and earlier versions expire.

**Test.** `DeltaFollowingTest.aRestoreBringsBackAColumnThatAConvertedFileHasUnderAnotherName`.
