# A build took the only slot

**Found by** an outside test of indexes. With one slot, the purge of three rows had not ended after 45 s beside another table's build.

**Cause.** Upkeep was owed a slot by its share of the running tasks. When the only slot is free nothing runs, so it was never owed.

**Fix.** When nothing runs, the lanes share time (`Turns`). After each task of a build, upkeep gets one task, and more until it has had a fifth of the time, or four fifths when it is behind. Always preferring upkeep would have starved the build instead. The purge now took 1 s.

**Cost.** On one slot a build is slower by the upkeep that it used to hold up.

**Tests.** `TaskBoardTest.aLoneSlotGivesUpkeepAFifthOfItsTimeBesideABuild` and `longTasksOfUpkeepAlternateWithABuildOnALoneSlot`.
