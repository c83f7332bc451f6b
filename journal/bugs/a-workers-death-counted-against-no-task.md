# A worker's death counted against no task

**Found by** an outside test, `api/05`: one task ended each worker that started, so no table's work went on.

**Cause.** The board gave a silent worker's tasks to the next, ahead of all others, and counted nothing.

**Fix.** `Casualties` counts deaths for each task. From the third, it rests for 2, 8 and 32 s, and runs beside no other suspect, so that its innocent neighbours finish. At the sixth it fails with `too_large`, which fails a build.
Jobs make a failed task anew, so its like in that table fail at once for ten minutes. Then one death is enough, and each ban is four times as long. A worker that returns under its name was only paused, and is not counted.

**Options.** Failing at the third death would let ordinary restarts fail a build. Counting by kind of task alone would ban settling while workers are restarted in turn.

**What remains.** The count is in the sequencer's memory. A node of both roles that dies of a task of its own table forgets it.

**Tests.** `OddWorkerTest.aTaskThatEndsEachOfItsWorkersFailsAndItsLikeAreHeldBack` and `aWorkerThatWasOnlySilentCountsAgainstNoTask`.

**A bug of the fix.** A tester of it saw six orderly stops under one long task ban that task, as spot machines would. A worker that is asked to stop now tells the servers whose tasks it has, and its silence counts against none. The test is `OddWorkerTest.workersThatAreStoppedCountAgainstNoTask`. Six kills for other reasons under one task still count.
