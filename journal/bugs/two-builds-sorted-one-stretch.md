# Two builds sorted one stretch

**Found** in the tasks' times of [the job at full size](../runs/the-job-at-its-limits.md). 67 to 91 sorts of the first round ran for ten seconds each, and were then "no longer needed". Nothing was wrong, and it cost 2.5% of the sort.

**Cause.** Two builds queue the same stretches in the same order, each on its own thread. When a worker takes one build's task, the other build rides along and cancels its own. But it could cancel only after it had submitted, and an idle worker takes a task in the very call that submits it.
The second thread looked whether it was riding, and then waited for the board's lock, which the first held as it took that very stretch.

**Fix.** `TaskBoard.submitUnless` looks under the board's lock.

**Test.** `TaskBoardTest.anIdleWorkerGetsNoTaskThatAnotherHasMadeNeedless` tests the new call, and so cannot be run on the old code. The next run at full size had no such task.
