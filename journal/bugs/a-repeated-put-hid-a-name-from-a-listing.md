# A repeated put hid a name from a listing

**Found by** a tester who read MinIO's source (`specs/06`, `specs/05`). A ballot's first puts landed over their repeats, beside a deposed sequencer's listing. It saw no later term, and acknowledged a commit that the table then lacked. With a slot's puts, a successor linked its fence past that slot, and the table was `damaged` after the next restart.

**Cause.** MinIO with several drives can leave an object out of a listing while it is put again, and we repeated plain puts. A successor also took the last slot's segment from a listing that ended before a slot that it knew.

**Fix.** [No name that must be seen is written twice](../decisions/no-name-is-written-twice.md), which also has the cost. A fence follows the segment of the last slot that its writer knows. Servers of 0.6.0 still repeat their own puts.

**Tests.** `TermsTest.noNameIsWrittenTwice…`, `aSuccessorContinues…` and `aReaderSeesPast…`, with the mutations `slot-written-once`, `pair-below-level-7`, `known-slot-followed`, `kept-marked` and `seal-is-last`; `S3BadRepliesTest.aPlainPutOfASlot…`. The simulation's store now hides any object that is put again, and the history check has `--drives`.
