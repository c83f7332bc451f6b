# A restored folder store was readable by all users

**Found by** an outside test of operations. After the runbook's restore to a new disk, every user of the machine could read the rows.

**Cause.** rclone makes folders under the caller's mask.

**Fix.** The runbook's commands set `umask 077`.

**Cost** (by reading, not timed). None.

**Test.** `BackupTest.onAFolder` runs them and checks the mode.

A copy that is made in another way is not checked.
