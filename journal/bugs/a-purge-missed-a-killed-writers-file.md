# A purge missed a killed writer's file

**Found by** outside tests of erasure (core/05, operator/03).

**How it showed.** After a worker was killed in a compaction, a purge said "Found nothing", and a hidden `.pending-` file had the row.

**Cause.** Listings hide such files, as S3's hide multipart uploads, and the report looked only where it expected holders.

**Fix.** Stores list and discard unfinished writes. A hidden name now has its target's name, so the rules for garbage apply to it, and a write that can still be committed is left alone. One of 0.3.0 has no such name, so it is named until it is old. The report lists the table's whole folder, and names what it does not know to be clean.

MinIO lists multipart uploads only with no prefix or for one exact key, so the whole bucket's are listed. It does that from memory, so it forgets them at a restart; that was not tried here.

**Cost.** One walk of a table's folders, or one `ListMultipartUploads` for each store, in each term and each hour. S3 needs one more permission, and without it each report says so.

**Test.** `ErasureTest.besideABuildAndKilledWriters`, `whatAPurgeMustLeaveIsNamed`, `S3StoreTest.findsAndAbortsTheUploadsOfKilledWriters`.
