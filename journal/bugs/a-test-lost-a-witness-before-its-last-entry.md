# A test lost a witness before its last entry had landed

**Found by** a full test run on 620700bb. `LostObjectsTest.aWitnessThatIsGoneShowsALossToo` got `damaged` for the lost slot, where it expects that for the lost witness.

**Cause.** The test had a race, and the product was right. From level 5 a commit waits for its copy and not for its entry in the witness. That entry could land after the test had deleted the witness, and it then showed the loss of the slot.

**Fix.** The test waits for the entries before it deletes them. Its assertions are unchanged. Only its author has read that change.

**Cost.** None.

**Test.** Repeated in one JVM, the case failed 136 times in 1,500 before, and never in 150 after.
