# An Error ended a loop in silence

**Found by** an outside reading of the code. We did not see it on a running cluster.

**How it would show.** A background loop that met an `OutOfMemoryError` never ran again, while `/health` said that all was well. Only `cluster up` told the JVM to exit.

**Cause.** Loops caught only `RuntimeException`, and ran in futures that nobody read. `Scheduler.map` also returned on an Error while its other threads went on.

**Fix.** A loop's step that runs out of memory or stack, or fails to link, is logged and tried again. Any Error that still ends started work goes to the thread's handler of uncaught exceptions, and a node's handler halts the process with status 3.
That covers the sequencer's thread and the timer without a catch in each. Exiting on every `OutOfMemoryError` was rejected, since one large request would then end a node that could have failed that request alone.

**Cost.** A node can now exit where it limped on, so it needs something that restarts it.

**Test.** `ErrorsInTheBackgroundTest` and `SystemSchedulerTest`.
