# A limit that was adjusted often stopped a build

**Found by** a test of [the fix that withdraws queued tasks](a-limit-did-not-slow-a-running-build.md). With a limit of 50 and 49 million rows a second in turn, changed each second, nothing was sorted in 60 s.

**Cause.** Every fall failed the backfill's job at once, and so threw away the running tasks, whether or not the new limit bound.

**Fix.** The job now fails only as a task ends, after its record is submitted, so every attempt makes progress. It fails only if tasks that paid a higher limit have put the build over a second ahead of the present one.
Ignoring small falls would not have helped a limit that swings between none and a low one.

**Cost.** After a fall that binds, the first task to end is kept, however large. A fall that does not bind costs nothing now.

**Test.** `ProgressTest.aBuildGoesOnWhileItsLimitFallsMoreOftenThanATaskEnds`.
