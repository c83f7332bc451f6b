# Five things that cleanup lost sight of

All stood among the known issues. The first three had scripts, and the others were found by reading.

## A waiver hid the loss of an earlier list (`operator/74`)

The object that waives lost lists of replaced imports was named for the highest missing number, and so covered any lower one that was lost later. It now names the run that it covers, as in `waived-2-3`. That costs one listing while a list is missing. The test is `ErasureTest.aWaiverCoversOnlyTheListsThatWereLostBeforeIt`.

## A purge missed an original that was joined below level 5 (`operator/77`)

Below that level a table notes no deletions, so cleanup left the whole files of a table with no key off its lists. It now lists them at every level. Where nothing can show later that such a file is whole, a purge names it, as in a keyed table, even if no row was ever deleted. A deletion from before the upgrade counts by its event.

**Left.** A file that an earlier release forgot is on no list. Counting receipts, as for the first release, would warn of every table: Iceberg clients' files and deletions leave receipts too, and no header says at which level a table began. A note at the upgrade could say so. We have not built it.

## An import passed over a rewritten file (`journey/71`)

Below level 5 a list has no versions. But it has a time in the store, and so has the file. A file that is newer than the list which names it is now refused as "rewritten, copied or touched", like one with no digest at level 5. That costs a look at each such file and list, once at level 5 and at each import below it.

**Left.** A rewrite that keeps an old time has the same path, and no other evidence remains. A file that an earlier release put on no list has no time to be compared with. An import [now names such files](an-import-was-silent-about-files-that-it-could-not-judge.md).

`ErasureTest.soIsOneThatWasJoinedBelowLevel5AndAnImportNoticesItsRewrite` shows both.

## A purge missed an unfinished upload after MinIO's restart

MinIO lists a bucket's multipart uploads from memory, but finds those of one exact key on its disk. An upload of over 16 MiB to a table's folder now first puts an empty hidden object that names its key, and deletes it at the end. Cleanup already judged such objects, and now aborts that key's uploads before it deletes one. That costs two small requests for each such upload. The test is `S3StoreTest.alsoThoseThatMinioHasForgottenInARestart`.

**Left.** An Iceberg client's own upload, or an earlier release's, has no mark, and no request can learn its key.

## Cleanup kept a followed file's guard

A plan stores its delete files under the present hour, and cleanup searched only the hour of the oldest snapshot. For a followed table it now searches all hours, and reads their files. The test is `UnlistedImportsTest.aFollowedFilesGuardIsFoundInAnHourAfterTheOldestSnapshots`. It was not shown on real processes.
