# A worker that stood by never got a task that failed on the others

**Found by** a tester of the store's side, before any release had workers that stand by.

**How it showed.** Five workers shared two cores. The store denied the tables' objects to the four that were on duty, as a role with too few rights would. The fifth could read them, and a build of two rows had not ended after a minute.

**Cause.** A task's verdict asked only the workers on duty. A worker is set aside, and a standby takes its place, only once another has done its task, which none of the four could.

**Fix.** When a task has failed on all who are on duty, one standby is put on duty for a minute, and the verdict waits for it. If it succeeds, the others are set aside as usual. The same build then took 2 s.

**Test.** `TaskBoardTest.aTaskThatFailsOnAllWhoAreOnDutyGoesToAStandby`. It was not run without the fix, though the real case was.

**Cost.** A task that fails everywhere is tried by every standby in turn, as it was by every worker of 0.6.0, unless eight who have done other tasks of its job agree.
