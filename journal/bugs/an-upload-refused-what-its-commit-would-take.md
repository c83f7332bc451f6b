# An upload refused what its commit would take

**Found by** an outside test of the core. A writer could not delete a key and write it again with fewer fields in one commit.

**Cause.** To tell the writer early, the upload held its part alone against the table.

**Fix.** At feature level 5 only the commit judges. Below it the upload still stands in for an earlier sequencer. That saves a search, and a writer hears of a wipe one request later.

**Test.** `WipedValuesTest.aCommitMayDeleteAKeyAndWriteItAgainWithFewerFields`. The tests that expected the upload's refusal now commit the part, and expect the same refusal.
