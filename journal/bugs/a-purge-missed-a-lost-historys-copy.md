# A purge missed a plan's copy from a lost history

**Found by** an outside test of the operator's tools.

**How it showed.** A plan copied a person's row, and then the log was cut back as the runbook says. After a delete and a purge the copy was still in `plans/`, and `unerased` did not name it.

**Cause.** A copy goes by the instant in its name. One above the table's present instant was taken for current, and so was one whose instant had come again since the last commit. A plan's stored statistics had the like gap for file ids.

**Fix.** Cleanup deletes a plan's object that is ahead of a state which it confirms after the listing, since only a lost history can have left that. `unerased` names such objects.
A copy's name also has its instant's fingerprint, which tells it from the copies of the instant that comes again. A test by the time in the name lost, since a slow clock would have had copies deleted under their queries.

**Cost.** One more confirmation in a round of cleanup during which a plan was made.

**Left.** A copy that 0.3.0 wrote has no fingerprint. If its instant comes again before a round of cleanup, it stays until that instant expires, or for six hours.

**Test.** `LostHistoryTest`, and the tester's script. Neither covers the statistics.
