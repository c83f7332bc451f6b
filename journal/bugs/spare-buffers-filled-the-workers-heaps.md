# Spare buffers filled the workers' heaps, and their pauses had them shunned

**Found by** a profile of [the job at full size](../runs/the-job-at-full-size.md). No answer was wrong, but the merge took twice as long as it should.

**Cause.** `ObjectPool` held spares softly, so the sort's buffers outlived the sort, and the collector swept the whole heap every second. A worker that paused for a second left the server's list of peers.
Merges that were waiting for it then shunned it for 30 s, though it was back at once.

**Fix.** Spares are held weakly. A keeper that a server misses is not shunned, and one that has answered before is shunned for 2 s at its first silence.
[The decision](../decisions/where-the-full-size-job-lost-its-time.md) has the figures.

**Tests.** `SlowKeepersTest` has both rules for keepers. No test covers the collector's part, which needs gigabytes.
