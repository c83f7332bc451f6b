# An earlier restore excused a lost witness

A test of [the rule that a log must have a witness](a-lost-witness-counted-as-none.md) found it (`log/70`). In a store that was once restored, a table lost its witness and all its slots since the restore. A new server served the backup's rows, and gave the lost instants out again.

**Cause.** `tidemark restored` had to end that error, so every log whose last instant lay before the era was excused. The loss itself took the log back to there.

**Fix.** No era excuses anything. The command gives an entry to each log that has no witness, so the operator's word covers only what is missing at that moment. A backup needs none, since it brings its witnesses along. Excusing only the eras that the command began would have left the same gap after each use of it.

**Cost.** The command lists the logs, and each log's witness. If the log store has yet to get its new address, it says to run it again afterwards.

**Tests.** `SetbackTest.anEarlierRestoreExcusesNoLostWitness`, and the simulation's `Setbacks`.
