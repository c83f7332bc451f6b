# A repaired vector was dated too late

**Found by** seed 30879 of 557c6b39, in a run beyond the seeds of CI.

**How it showed.** After `repair` had made a lost vector again, a scan of the oldest instant gave replaced rows beside their successors.

**Cause.** The repair dated the deletes that it found at the instant through which the file was folded. It expired only the instants before the last event. A round of settling ends at its own pin, which is no event, so the instants between the two stayed readable and lacked those deletes.

**Fix.** The deletes are dated at the last write at the latest. It costs nothing. A table that was repaired earlier is right again once those instants have expired.

**Test.** `LostDeletesTest.aVectorThatWasMadeAgainHoldsForTheOldestInstantToo`. My first test passed without the fix, since it restarted the node, and a takeover is an event.
