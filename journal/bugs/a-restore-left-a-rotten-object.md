# The runbook's restore left a rotten object in place

**Found by** an outside test of backups.

**Cause.** `rclone sync` skips a file whose size and time match, and rot changes neither.

**Fix.** The restore has `--ignore-times`. `--checksum` compares only sizes where a bucket has no MD5, and trusts the one that it has.

**Cost.** A restore in place copies every object.

**Test.** `BackupTest.onAFolder` runs the runbook's restore over a rotten object, and fails without the option.
