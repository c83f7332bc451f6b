# An object that was throttled for good was waited for without end

**Found by** a reading of this journal, where [an earlier fix](throttling-failed-a-build.md) admits it.

**Cause.** Throttling ended every inquiry with no verdict. So one such file held up the settling and compaction of its whole table, kept a build from ending, and could not be given up.

**Fix.** `ReadFaults` notes for how long none of its looks has got even one byte of the object. After ten minutes that counts as any other lasting error for upkeep, which passes over the file and tries it again later.
For failing a build or giving the file up it takes an hour. The store must still serve other objects.

**Cost.** No request. The time is counted in the sequencer's memory, so it begins again with a takeover, and after five minutes with no look.

**Test.** `UnreadableObjectTest.aFileThatIsThrottledForGoodIsPassedOverAndEndsItsBuild`.
