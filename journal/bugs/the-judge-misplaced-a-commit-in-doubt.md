# The judge misplaced a commit in doubt

**Found by** the same run of the history check as [a first try that was refused](a-first-try-was-taken-for-a-late-copy.md). A scan at instant 50 seemed to have an older row of one key.

**Cause.** It looked like a lost write, but the scan was right. A writer gave up on a call to the Java client after 2 s, repeated it on a server and got `invalid`. The Java call was still running, and its next try committed at instant 48, once the row in its way had been deleted. Another commit wrote the same key at 49.
Nobody was told of 48, so the judge put that commit where a read first showed one of its rows, which was after 49. The timeline in the record had it at 48.

**Fix.** The judge puts such a commit at the instant of its event. That is stricter: before, a commit that the timeline showed could be absent from every read. With the new judge the record has no wrong scan.

**Test.** `history-check/tests/test_doubt.py`. The old judge fails both of its cases.
