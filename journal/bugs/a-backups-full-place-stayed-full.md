# A backup's place that once filled stayed full

**Found by** a tester, with `tools/03`. One run did not fit. The table then shrank, and every later run still failed, since the first one's copies stayed.

**Cause.** A run deleted only after its checkpoint, which it never reached.

**Fix.** A run that finds the place full deletes the copies that neither the backup's checkpoint nor its own state names, and tries again.

That alone would lose data. A stalled run may have copied a state between those two, and then publish it with no objects. So a run announces its checkpoint in the backup and then looks for a bar, and one that makes room writes a bar and then looks for announcements. One of them gives way. `backup.pml` holds with both, and breaks with `NO_BAR` or `OVERLOOK_COMING`. Release 0.6.0 announces nothing, so room is made only from level 7 on.

We also thought of letting the failed run delete its own copies. Another run may already count on them, and the next try would have to copy them all again.

**Test.** `FullBackupTest`.

**Cost.** One put and one listing for each table that has changed.

**Still open.** If a run fails between its announcement and its checkpoint, no room is made for that table until a run succeeds. Nor is it in a place that takes no empty object. The operator must then enlarge the place, or give another.
