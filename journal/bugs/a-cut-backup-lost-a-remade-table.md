# A cut backup lost a table that was made again

**Found by** a tester, with `backups/01`. A table was dropped and made again, and the next backup's server was killed. The backup had neither table.

**Cause.** A run brought every table of the name up to date, which deleted the old rows, and only then wrote the new entry.

**Fix.** The newest table is copied and claimed first, and that entry is the one step that publishes it. Both tables get a note before that. A server that starts on a copy lists the one that has the name, and drops the other. See [the decision](../decisions/a-run-never-makes-a-backup-worse.md).

**Test.** `CutBackupTest.aNameThatIsMadeAgain…` cuts the run after every change.

**Cost.** Two to four requests for each table that comes or goes, and one listing at each server's start.
