# A test of many deletes timed out under overload

**Found by** a full test run on 00eb43d4 that shared 32 cores with four history checks, outside scripts and seeds, at a load of 150 to 220. The compaction in `ManyDeletesTest.aKeyThatMostRowsShareIsDeleted` passed the two minutes that the tests' client waits.

**Cause.** We put it down to the overload. The case compacts 16 million rows of one key on one slot. Just afterwards, at a load of about 80, the whole case took 75 s and passed. It had also passed in a full run on 6c2137b5. We did not compare its time with that of older code.

**Fix.** None. Its limit and workload are unchanged, and it is among the known issues. A full run needs the machine for itself.
