# One crashing worker failed a build, and one ban failed others

**Found by** a tester of the core, on real processes. A worker that was killed a second after each start failed a build for good, beside a sound worker that was busy. And after six deaths under one index's task, a new index on another column failed in 11 s, though no task of it had run.

**Causes.** A worker's name gets a new suffix at each start, so one node counted as six. It alone had free slots, so the task kept going back to it. A ban went by the task's class, and only `IndexFiles` also named its index.

**Fix.** A suspect task waits for a node that has yet to try it, and is banned only once six nodes or all have. That node's slots may be stuck, so the wait ends after ten minutes, with no ban. A job now tells the board which index or deletion it works for, and a ban reaches no other.

**Options.** Counting only distinct nodes would never ban a task in a cluster of under six. A merge's task does not know its index, and to tell it would have changed a message.

**Cost.** A suspect can wait for a busy worker while a restarted one is idle. Each new deletion or index can end six workers of its own. A node that gets another name at each start still counts as several.

**Tests.** `OddWorkerTest.oneWorkerThatKeepsCrashingFailsNoTaskBesideABusyOne`, `aTaskThatEndsTheOnlyWorkerAgainAndAgainFails` and `aBanReachesNoOtherIndexOrDeletion`.
