# A backup forgot the instant of a followed table's read

**Found by** a tester, with `tools/10`, before any release had it. A read named a snapshot, which was recorded at another instant after a restart. The cluster went on answering at the read's instant, and a trial of its backup gave `expired`.

**Cause.** From level 7 on, a read at such a former name needs the name's stored claim, and a backup held none.

**Fix.** A backup holds the claims of its state's former names, checks their seals, and deletes them with their snapshots. A name that no read was given has no claim, so a missing one is no damage.

**Test.** `UnrecordedSnapshotsTest.aBackupHasTheClaimsOfFormerNamesUntilTheyExpire`.

**Cost.** One small object for each such name.
