# A restore lost the times before a restart

**Found by** a tester, with `backups/09`. A time from before an orderly restart was read in the cluster, and was `expired` in its backup.

**Cause.** The backup lacked `layout/restarts/`, so each restart passed for a restore.

**Fix.** A run copies those notes, and the era that begins on a copy takes them over. Copying alone would have been wrong: after a cut run a table can be older than a note, which would then vouch for a time whose commits are lost. So a note that is taken over says nothing of skips from the restore on.

**Test.** `BackupHistoryTest.restartsAreNoLoss…`, through two restores.

**Cost.** One empty object for each restart.
