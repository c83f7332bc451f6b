# A lost vector or shard of the delete log had no way out

**Found by** outside tests of damage and of operations. Reads failed for good. For a vector, `compact` advised giving up the sound data file, and that worked. The runbook's recovery from a lost slot led here too, since cleanup had deleted the earlier state's vectors.

**Cause.** `repair` knew only data files, and counted a vector as part of its file.

**Fix.** `repair` reads all these objects. `FindSuperseded` finds the rows that a later row with their key proves dead. If they account for a whole vector, it is replaced unasked. Otherwise the operator gives the object up by name, and is told that deleted rows come back. Only records of level 1 are used.

**Cost** (by reading, not timed). `repair` reads every vector and the whole log. The search reads the later files' keys once for each million harmed rows, which is too slow for billions. Earlier instants expire. It needs a worker of this release.

**Test.** `LostDeletesTest`: the tests of vectors and of the log.

Only dropping the object would have revived every old version. A higher file id does not mean a later row, since compaction copies old rows. Where the order is unknown both rows stay, so that no sound row is lost. Workers' hot keys assume that lower rows are dead, so they are forgotten.
