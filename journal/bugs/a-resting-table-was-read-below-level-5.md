# A resting table was read below level 5

**Found by** the triage of the known issues. `following/73` and `journey/70` need a level below 5, and a table kept its level while it rested.

**Cause.** Only a sequencer raises a table, and a read needs none. A live sequencer that was held at a lower level did not raise it either.

**Fix.** [A gate](../decisions/migrating-at-open.md) wakes such a table, or takes it over, before any read or command.

**Cost.** The first request waits for a fence and two records, or for 2 s more beside an earlier sequencer. It fails on a store that takes no writes.

**Tests.** `StoredTableTest.aRestingTableIsMigratedBeforeTwoServersReadIt` and `aCrashInTheMigrationLeavesTheRestToTheNextServer`, and `EarlierDataTest.aTableIsTakenFromALiveSequencerThatWillNotMigrateItAndNoOtherIs`.
