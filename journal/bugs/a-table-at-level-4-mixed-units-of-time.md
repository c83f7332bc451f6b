# A table at level 4 mixed units of time

**What happened** (`journey/70`). A declared `long` took timestamps as nanoseconds beside epoch milliseconds, so one time had two values.

**Cause.** Nodes below level 5 [know no unit for timestamps](nanoseconds-mixed-inside-structs-and-with-no-statistics.md), so a commit at a lower level left it out.

**Fix.** [No table runs below level 5](../decisions/one-feature-level.md), and the code that left the unit out is gone. Rows that were mixed before stay as they are.

**Test.** In `journey/70`, release 0.5.0 now imports the milliseconds at level 4, and this release refuses the timestamps.
