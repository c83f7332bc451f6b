# A repair took a late row for proof

**Found** while `latest_by` was built, before it reached the main branch.

**Cause.** A repair of lost deletes takes a later row of a key as proof that the earlier one is dead. With `latest_by` the later row may be the one that was ignored, so the repair would have removed the live row.

**Fix.** On such a table a late row proves nothing.

**Tests.** `MergedWritesTest.aRepairTakesNoLateRowForProofThatANewerOneIsDead`, and the mutation `late-repair`.
