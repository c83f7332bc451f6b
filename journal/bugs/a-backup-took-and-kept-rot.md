# A backup took rot, and kept it

**Found by** a tester, with `backups/05` and `06`, and earlier by reading. An empty data file replaced a sound backup, and a file that was mended in the cluster stayed rotten in the backup.

**Cause.** A run went by the listing's sizes, and never by the state's sizes and checksums. Lost markers passed too, since the backup had its own list of what cannot be made again.

**Fix.** Each object is checked by its kind's reader on its way through the server, and appears in the backup only if it passes. The kinds are those of `NamedObject`, and the compiler demands a check for each. Copies that no run has checked are read once, and replaced. See [the decision](../decisions/a-run-never-makes-a-backup-worse.md). The first version read `.requests` as `.receipts`, and so refused sound tables, which `BackupAfterAnUpgradeTest` showed. Every stored format now goes through the checks.

**Test.** `RottenBackupTest`, `StoredTableTest.allItsObjectsPass…`, and the mutation `backup-check`.

**Cost.** A bucket no longer copies by itself, so all new bytes pass through one server. The first run into a backup of 0.6.0 reads all of it.
