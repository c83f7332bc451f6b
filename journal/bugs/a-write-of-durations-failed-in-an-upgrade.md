# A write of durations failed in an upgrade

**Found.** A tester of the fixes to values ran the new `tidemark write` against one old and one new server. About half the runs ended with "no route".

**Cause.** The command announces a file's units on a route that 0.3.0 lacks, and took its `not_found` as final.

**Fix.** It goes on, as the old command did. A table that is really missing fails at the commit.

**Cost.** None. A write whose announcement reaches an old server is not held to the table's units.

**Test.** `ImportedValuesTest.durationsAreWrittenThroughAServerThatKnowsNoUnits`.
