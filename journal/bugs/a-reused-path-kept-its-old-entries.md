# A reused path kept its old entries

**Found by** an outside test of followed tables. A source of format version 1 reloaded `part-0.parquet`, and lookups answered from the old file. In any version, the old snapshot then gave `damaged` and failed builds.

**Cause.** Version 1 has no sequence numbers, so both files had one key. And the live file of a path hid the removed one from the code that expires snapshots.

**Fix.** Adding the size and rows to the key is not enough, since a reload often has the same. A full comparison asks the store for the ETag of each file with no sequence number. A commit whose summary counts more new files than its manifests show causes a full comparison. A removed file is judged apart from a live one with other bytes.

**Cost.** A listing or a HEAD for each such file, in full comparisons only.

**Tests.** `FollowTest.aNewFileOfAnOldPathAndSizeIsIndexedAgain` and `aReusedPathExpiresTheSnapshotsOfItsOldFile`.
