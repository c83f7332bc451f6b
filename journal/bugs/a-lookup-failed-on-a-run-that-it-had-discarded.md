# A lookup failed on a run that it had just had discarded

**Found by** an outside test of damage.

**Cause.** A reader reported a damaged run and then gave its error, though the report had already turned a small run's files into debt.

**Fix.** It looks at the state once more, and goes on with a scan of that debt.

**What remained** was [fixed later](lookups-failed-while-a-shard-was-rebuilt.md). A run of over 4 million rows is not discarded, since each lookup in the range [would read the whole table](../decisions/repairing-and-resuming-large-runs.md). Those failed until the shard was rebuilt.

**Cost.** That lookup scans the run's files, where it failed at once. We did not time it.

**Test.** `DamageTest.theLookupThatMeetsASmallDamagedRunIsAnsweredFromTheData` in `node`.

**A regression.** The first version let `index verify` go on in the same way, so it called an index exact whose run it had just found lost. `LargeVerificationTest.aCacheDoesNotStandInForALostRun` showed that in the full test run.
Now only readers of rows go on. `TableReaderTest.aLostRunIsAnErrorOnceAndThenDebt` stated the old error. Its successor, `aLostRunIsReportedAndItsFileScannedAsDebt`, asks for the scan's rows at once, and for the run to be gone.
