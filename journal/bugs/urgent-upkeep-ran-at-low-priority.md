# Urgent upkeep ran at low priority

**Found by** a history check on busy cores ([isolation](../decisions/isolation.md#low-priority-starved-settling)), and by a review of its fix.

**Cause.** Upkeep that is behind runs at the process's own priority, but `cluster up` started the whole worker at nice 10. Besides, a thread inherits the priority of its maker, so a task could leave low threads in the ordinary pool, and those made the urgent ones.

**Fix.** `cluster up` starts workers at its own priority. Such a worker lowers the runtime's threads and its warm-up itself, so that its collector and compilers still yield to the servers. A low thread has the timer's thread hand its work to any other pool.

**Cost.** Under `cluster up`, a worker's heartbeats, its network threads and the threads that large reads fork now compete with servers as equals. I did not measure what that costs commits, nor repeat the run on busy cores. `--worker-nice 10` gives the old behaviour.

**Tests.** `LocalClusterTest.aWorkerLowersItsRuntimesThreadsAndKeepsItsOwnPriorityForUrgentUpkeep`, which reads the real priorities, and `SystemSchedulerTest.aThreadOfLowPriorityMakesNoThreadOfTheOrdinaryPool`.
