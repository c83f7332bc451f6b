# A restore under a slow clock skipped nothing

**Found by** a tester, with `backups/07`. The restoring server's clock was ten minutes behind the cluster's last start, and an instant that a client held named other rows.

**Cause.** A backup has no record of eras, so the new era began at the clock, which was below the tables' instants.

**Fix.** A backup's steps are filed under the cluster's first instant, and a new era begins above the highest. A backup that only 0.6.0 has written has no step, so it still needs a right clock.

**Test.** `BackupTrailTest.aRestoreBeginsAbove…`.

**Cost.** One listing when an era begins.
