# One vacuumed file expired whole versions

**Found by** outside tests of Delta tables (`lakes/07`, `record/01`). A batch was appended, deleted and vacuumed. Once anybody read the version that had it, all earlier versions were `expired` too.

**Cause.** A table had one horizon, so an instant could expire only with all before it.

**Fix.** `SnapshotsLost` expires single snapshots, and the files that only they have. Refusing just that read and recording nothing would work at every level, but a build would meet the file for ever. So it needs level 5, and a table below that behaves as before.

**Cost.** When a file is proved gone, there is one HEAD for each file that was removed up to then and that a whole snapshot still has. Otherwise a build would find them one task at a time.

**Tests.** `DeltaFollowingTest.aVacuumedFileExpiresOnlyTheVersionsThatHadItAndHoldsUpNoBuild`, and the mutation `follow-lost-snapshots`. At level 5 the simulation excuses `expired` only for a snapshot that its source does not serve, or that is past the retention.
