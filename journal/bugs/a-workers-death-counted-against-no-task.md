# A worker's death counted against no task

**Found by** an outside test, `api/05`: one task ended each worker that started, so no table's work went on.

**Cause.** The board gave a silent worker's tasks to the next, ahead of all others, and counted nothing.

**Fix.** `WorkerDeaths` counts deaths for each task. From the third, it rests for 2, 8 and 32 s, and runs beside no other suspect, so that its innocent neighbours finish. At the sixth it fails with `too_large`, which fails a build.
Jobs make a failed task anew, so its like in that table fail at once for ten minutes. Then one death is enough, and each ban is four times as long. A worker that returns under its name was only paused, and is not counted.

**Options.** Failing at the third death would let ordinary restarts fail a build. Counting by kind of task alone would ban settling while workers are restarted in turn.

**Tests.** `OddWorkerTest.aTaskThatEndsEachOfItsWorkersFailsAndItsLikeAreHeldBack` and `aWorkerThatWasOnlySilentCountsAgainstNoTask`.

**A bug of the fix.** A tester of it saw six orderly stops under one long task ban that task, as spot machines would. A worker that is asked to stop now tells the servers whose tasks it has, and its silence counts against none. The test is `OddWorkerTest.workersThatAreStoppedCountAgainstNoTask`. Six kills for other reasons under one task still count.

## A node of both roles forgot its own death

The count is in the sequencer's memory, so a node that died of a task of its own table ran it again at each start. We knew that from the design.

**Fix.** `OwnDeaths` leaves a file in the node's `--dir`, which only an orderly stop deletes. A node that finds it notes there which long tasks it is about to run, with one more death against each.
From the third such death, the like of that task rest for 2 s after a start, and four times as long each time, and run one at a time. Other workers may take them at once. A success clears the count.

**Options.** Failing the task, as for workers, would let a loop of kills fail a build on a lone node. A rest limits itself, since a task that rests is not blamed. So a deadly task is still tried, ever more rarely.
Writing the note as the node dies would miss the kernel's kill and `ExitOnOutOfMemoryError`. Writing it in every life would cost a healthy node a write for each change of tasks, so the first death goes uncounted.

**Cost.** A node that was killed writes that file whenever the kinds of its long tasks change, until its next orderly stop. Quick tasks, reads and tasks for one named worker are not counted.

**Test.** `OwnDeathsTest`. On a real node that we killed at each start of a build's task, the third death gave a rest of 2 s, and the build then ended. No real task was made to end a node.

The failure and the bans above [were later deleted](killed-workers-failed-a-build.md), since they failed builds on spot machines.
