# A lookup failed on a run that it had just had discarded

**Found by** an outside test of damage.

**Cause.** A reader reported a damaged run and then gave its error, though the report had already turned a small run's files into debt.

**Fix.** It looks at the state once more, and goes on with a scan of that debt.

**What remains** (`known-bugs/operator/51`). A run of over 4 million rows is not discarded, since each lookup in the range [would read the whole table](repairing-and-resuming-large-runs.md). Those fail until the shard is rebuilt.

**Test.** `DamageTest.theLookupThatMeetsASmallDamagedRunIsAnsweredFromTheData` in `node`.
