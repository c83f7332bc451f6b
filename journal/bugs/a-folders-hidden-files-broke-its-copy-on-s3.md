# A folder's hidden files broke its copy on S3

**Found by** a tester of backups. A killed node had left a `.pending-` file among a log's slots. Once that folder store was restored to a bucket, every request of the table got 500, for a name that was no number.

**Cause.** A folder store's listings leave out names that start with a dot, and a bucket's did not. Cleanup could not delete such objects either.

**Fix.** Both stores hide the same names. On S3, cleanup and purges now find them as they do in a folder: they delete Tidemark's own, and a purge names those of other programs.

**Cost.** On S3, a full sweep lists a table's folders once more, and a purge twice more.

**Test.** `S3StoreTest.theHiddenFilesOfACopiedFolderAreNotListedButAccountedFor`.
