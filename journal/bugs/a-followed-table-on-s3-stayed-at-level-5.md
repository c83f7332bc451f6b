# A followed table on S3 stayed at level 5

**Found by** a rolling upgrade from 0.5.0 on MinIO, with an own, an Iceberg and two Delta tables. The own table rose to level 6, and the others never did. No release had the bug.

**Effect.** Answers stayed right. But such a table kept 0.5.0's log and its slower following for good, refused the new terms and `alter`, and every purge named its log.

**Cause.** On S3 the last step before level 6 notes when the numbered log ended. A followed table refuses every change of its properties but a few listed notes, and this one was not listed. The step was repeated every 10 s, and a refusal is logged only at `debug`, since it usually means that other work came first.

**Why no test saw it.** The step does nothing on a folder, where CI's upgrade and the simulation run. Its one test had an own table. The history check of an upgrade on MinIO had hung while it waited for level 6, and that was put down to [a resting table](../runs/faults-with-queries-updates-and-backups.md#finds), which was another real bug. It was not run again after that fix.

**Fix.** The note is listed.

**Tests.** `EarlierDataTest.aFollowedTableOnS3ReachesTheNewestLevelToo` and `operator/97`. Both fail without the fix.
