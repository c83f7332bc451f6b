# A window took hashes that it did not expect

**Found by** the simulation's reports and its first seed, minutes after 30110cb8d. No release had it.

**How it showed.** Making a hash run from a writer's list of hashes threw `ArrayIndexOutOfBoundsException`. `SeveralStoresTest` also gave a lookup one row too many.

**The cause.** That commit made `HashWindow` deal entries as they arrive, so it must first be told their range. Merges told it, and `RunBuilder.addHashes` did not. A spare window still had the range of its last merge, so the run could also come out wrong with no error.
No test of the format module compared such a run with any other, and only that module's tests and a few of the engine's had been run.

**The fix** is 438aa3256. `addHashes` states the range, and a window refuses entries that it has not been told to expect since its last drain. `SeveralStoresTest` passes with it.

**The test** is `HashWindowTest.hashesGiveTheSameRunAsTheirKeys`. We did not run it without the fix.

**The cost** is one comparison for each stretch of a block.
