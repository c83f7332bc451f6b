# A vacuum during an inquiry failed a build

**Found by** seed 1834 of 0564dd7b, in a full run of the tests.

**How it showed.** An index of a followed table failed for good on a file that only old snapshots had.

**Cause.** A worker with a stale mount called the file changed. The follower looked, found it in place, and so expired nothing. The source then deleted it, as it may. The server's own read, which was to confirm the worker's report, missed it and took that for proof.

**Fix.** After its own read fails, the server asks the follower again before it fails the index. It costs one more look at the source on that path.

**Test.** `OutrunFollowerTest.aFileThatExpiresJustAfterAWorkersFalseReportFailsNoBuild`.
