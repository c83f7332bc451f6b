# A limit did not slow a running build

**Found by** an outside test of indexes. A build that was limited to 1,000 rows a second sorted its other 34 million in 4 s.

**Cause.** A task pays the limit when it is queued, and a build with no limit queues a whole segment at once.

**Fix.** When the limit falls while tasks wait for a slot, the backfill's job fails, which withdraws them. The next attempt goes on from the recorded progress, as after a takeover, in the smaller pieces of a throttled build. That covers pieces, steps and merges alike.
I decided against queueing only a few tasks ahead, since the queue's length is what shows that workers are lacking.

**Cost.** The tasks that were running at that moment are done again.

**Test.** `ProgressTest.aLimitSlowsABuildWhoseTasksAreAllQueued`.
