# A backup followed a store that had gone back

**Found by** a tester, with `backups/02`. A machine went back to a snapshot, took some commits, and its next backup replaced the only copy of a lost commit.

**Cause.** Such a start keeps the era, and each table compared only its slot, when its own turn came.

**Fix.** Before it publishes a state, a run takes a numbered step in the cluster's store, and notes it in the backup. A cluster that lacks a noted step is refused before anything changes. The first run after a restart also compares every table first, which covers the backups of 0.6.0. For those, once the events have expired, only the time of the restart's canary is left. So such a backup is also refused if it was taken in the last seconds before a kill. See [the decision](../decisions/a-run-never-makes-a-backup-worse.md).

**Test.** `BackupHistoryTest.aClusterThatHasGoneBack…`, with and without steps and events, and `BackupTrailTest`.

**Cost.** Three requests for each changed table, and one empty object in the cluster for each restart that a backup has followed.
