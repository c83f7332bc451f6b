# A worker starved on a busy machine

**Found by** reading, and `ManyDeletesTest` had opted out of the low priority. Beside six busy loops on the worker's one core, a build of 3 million rows was still at 0% after 78 s.

**Cause.** At nice 10 a thread gets a tenth of another's share. That held for the collector too, which stops the heartbeats. One pause took 4.2 s, and a server takes a worker's tasks away after 4 s of silence.

**Fix.** Of the runtime's threads only the optimizing compiler is lowered. The collector has one thread fewer, so that it leaves a core to the server.
`Starvation` reads the kernel's times for the worker's threads. If they got under a quarter of a core while waiting for one, new tasks and their forks start at normal priority for 30 s.
A thread cannot raise its own priority, so a task that has begun ends at the low one.

Beside the six loops, that build now ended in 69 s, with a longest pause of 0.7 s. The old code ran at the same time on another core, and was at 0% after over a minute, with a pause of 6.4 s.

**Cost.** On such a machine builds compete with servers as equals, though they still stand still for writes. Collections take longer with a thread fewer.

**Tests.** `StarvationTest`, and `LocalClusterTest`, which reads the real priorities.

**What is left.** With no opt-out, `ManyDeletesTest` passed twice and then timed out on its compaction, in a full run beside other work. By reading, its long tasks had begun at the low priority. That test is about memory, so it has its opt-out back, and the slow task is a known issue.
