# A worker that hung on its range stopped settling

**Found by** a review of the known limits. A worker that went on polling, but never ended a task that was bound to it, held the round for ever.

**Cause.** Bound tasks get no copies, and had no time limit.

**Fix.** After a minute `RangeOwners` gives the task to any worker too. If that one wins, the keeper gets no range for ten minutes.

**Cost** (by reading, not timed). One waiting thread for each range of a round, and a second copy of a task that takes over a minute.

**Test.** `StalledWorkTest.settlingGoesOnPastAKeeperThatHangsOnItsRange`.

The bound tasks of large reads already gave up after 20 s.
