# A fast clock put off erasure

**Found by** a tester who moved clocks. The sequencer's clock was a year ahead for ten seconds, and a row that died then was still in its file long after the stated time.

**Cause.** Deletion vectors, logged deletes and runs keep the time of their record, and four places added the period to it.

**Fix.** All four ask `Retention.erasureDeadline`. A stamp that leads the clock by over a minute, or by a sixteenth of a short period, is due at once.
Measuring these ages on a monotonic clock, as retention does, was not needed: erasing early loses nothing.

**Cost.** A clock that falls far behind has the files with dead rows rewritten once, ahead of their time.

**Tests.** `CompactionPlanTest.rowsThatDiedByAClockFarAheadAreErasedAtOnce`, and `ErasureAfterAFastClockTest` for logged deletes, runs and resting tables.
No test fails without the change to a resting table's next visit, since the usual pause ends first either way.
