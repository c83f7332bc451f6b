# Snapshots' own times led into a lost time

**Found by** reading the guard for times that a restore has lost.

**How it showed.** In the served metadata, the latest snapshot not after such a time was the backup's. No stock client that goes by those times was tried.

**The cause.** Only the snapshot log had the gap.

**The fix.** A client that is not known to use the log also gets an unreadable snapshot at the start of the gap, and the backup's snapshot once more at its end. Neither is an ancestor of the current one.

**The cost.** Two more snapshots in such a load. The second has manifests, and cannot be planned on the server.

**The test** is `SetbackTest.aTimeThatWasLostExpires`.
