# A task kept its low priority

**Found** by a tester, with `index/90`. Once other programs filled a local worker's core, a task that had begun at low priority got a sliver of it until it ended.

**Cause.** Only new tasks escaped the low priority, since a thread cannot raise its own.

**Fix.** A lowered thread of a starved worker throws `StarvedException` when it next gives way, and `Lanes` runs the task again on a normal thread.

**Test.** `LanesTest.aTaskThatStarvesBeginsAgainAtTheUsualPriority`, which was not run without the fix. In the script the worker now gets 1.14 times another program's share.

**Cost.** What the task had done is done again.
