# A test of priorities failed now and then

**Found by** a full run of the tests on busy cores. `LocalClusterTest` found a worker's timer at nice 10.

**Cause.** The test took the first thread of that name. The warm-up has a timer too, which is rightly as low as the warm-up, and on busy cores it was still there.

**Fix.** The test requires both of the node's own timers at its priority, where it looked at one.

Our first version also demanded a single "VM Thread", and failed when there were two, both rightly low. A new thread has its maker's name for a moment.

**Cost.** None.
