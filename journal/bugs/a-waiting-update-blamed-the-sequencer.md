# A waiting update blamed the sequencer

**Found by** a tester, who stopped the only worker and updated a row that a deletion by condition matched. After 16 s the update heard only that the sequencer had not answered in time, in 9 tries of 9.

**Cause.** The sequencer gives the reason after 10 s, as `unavailable`. The server repeats a command on that code, and its own time ran out during the second wait.

**Fix.** That error now ends with what the attempt before it got, for every command.

**Test.** `MergedWritesTest.anUpdateThatALongDeletionKeepsWaitingHearsWhy`.
