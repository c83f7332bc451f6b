# Compaction could add debt

**Found by** reasoning, in [the earlier fix](../decisions/compaction-across-a-plan.md). Answers were right, but lookups scanned the output until it was covered.

**Cause.** Compaction looked for new indexes before it waited for a gap in settling and submitted its record. A plan could come between.

**Fix.** The sequencer refuses an output that lacks the entries of an index. Compaction then has those made, and tries again with the same output. Only the decision changed, so older logs replay as before.

**Cost.** In that case, one more turn under the lock, and the deletes are carried over twice.

**Test.** `ProgressTest.aPlanJustBeforeTheRecordOfACompactionBringsNoDebt`.
