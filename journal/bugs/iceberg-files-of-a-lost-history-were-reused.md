# After a log was cut back, Iceberg clients got the commit that was given up

**Found by** an outside test of the runbook's recovery from a lost slot.

**How it showed.** A new client read a row that the next commit had deleted, and missed a live one. By manifests it got the lost append in place of the new one.

**Cause.** A server writes an Iceberg file only if none has its name. Manifest lists were named by instant, and delete files by file id and count, all of which the next history uses again.

**Fix.** A list is named by its [snapshot's id](snapshot-ids-came-again.md), and a delete file by a digest of its data file's path and its positions.

**Cost.** A pass over a file's dead positions whenever its delete file is named. After the upgrade, these files are written once more.

**Test.** `SnapshotIdsTest.icebergFilesOfALostHistoryDoNotPassForThoseOfTheNext`, which fails with the old names.
