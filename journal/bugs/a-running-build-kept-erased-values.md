# A running build kept erased values

**Found by** an outside test of erasure (operator/07).

**How it showed.** A throttled build kept a deleted row's value in a piece and in the log, through a purge and eight periods of erasure.

**Cause.** Nothing sorted a piece again when its file expired, and cleanup spares all that a build has written until it ends.

**Fix.** The sequencer halts the build's jobs, resets the segment, and records its clean pieces again, all with records that 0.3.0 knows. What was listed before the halt and is not named after it is deleted. A purge does that at once. Cleanup waits for half a period, so that a long build is not set back at every expiry.

A reset alone would have lost all the sorting, since a backfill is usually one segment.

**Cost.** The running tasks, the pieces with an expired file, and the segment's merging are repeated. That happens at each purge during a build, and otherwise at most twice in a period of erasure.

**Test.** `ErasureTest.besideABuildAndKilledWriters`, and the mutations `scratch-named` and `scratch-halted`.
