# A refused commit partitioned the table

An outside test found it (`leads/02`). The columns of paths were recorded before the sequencer had judged the commit.

**Fix.** From level 5 on, they and the units are in the commit's own record. Lower levels are as before.

**Test.** `WipedValuesTest.aRefusedCommitLeavesNoColumnOfPaths`.
