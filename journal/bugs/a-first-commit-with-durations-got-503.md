# A new table's first file with durations got 503

**Found by** a tester of the fixes to durations. Release 0.3.0 took such a file, but did the same for one with a value in its path.

**How it showed.** On a healthy server, eight of eight such commits got `unavailable`. A repeat passed.

**Cause.** The commit first records the unit, with a change that is bound to the instant that it saw. A table's first sequencer refuses changes from before its term.

**Fix.** The server tries again for up to 2 s with a fresh instant, for as long as the table's properties are the ones that it worked from.
A first version of the test made one table, and passed without the fix, since a cold server is too slow to meet the gap.

**Cost.** Such a commit can wait 2 s longer for its 503.

**Test.** `ImportedValuesTest.aNewTableTakesAFileWithDurationsAtTheFirstTry`.
