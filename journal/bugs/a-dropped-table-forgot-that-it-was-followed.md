# A dropped table forgot that it was followed

**Seen** in one seed of 6,000. A read of a followed table was under way when the table was dropped and its objects deleted. The rows were right, but the reply named no snapshot.

**Cause.** All that remains of a dropped table is its header, so the step after a read took it for an own table. That step also refuses a column whose name meant another one at the snapshot, and that check was left out too.

**Fix.** A read whose table has been dropped by then, and no longer says what it was, is `not_found`. The test is `UnrecordedSnapshotsTest.aReadWhoseTableIsDroppedMeanwhile…`.
