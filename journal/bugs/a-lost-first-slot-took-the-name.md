# A lost first slot took its table's name for good

**Found by** an outside test of operations. After the runbook's recovery, the table could be neither dropped nor made again.

**Cause.** The catalog named a table with no log, and no step removed that entry.

**Fix.** The runbook has that step.

**Cost** (by reading, not timed). None.

**Test.** The outside script passes with the step added. The project has no test of it.
