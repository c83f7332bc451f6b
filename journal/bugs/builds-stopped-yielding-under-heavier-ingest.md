# Builds stopped yielding under heavier ingest

**Found by** `bench build --rate 3`, where a build doubled the slowest write.

**Cause.** Tasks stood still only while writes filled under half of the time.

**Fix.** For quick commits that bound is 90%, and each worker sees to its own progress.

**Cost.** Beside the sequencer, a build under such ingest gets only the gaps between writes, and at least 15% of the time. The promise on p99 is [still not shown](../runs/commit-p99-in-six-set-ups.md).

**Test.** `WritesInFlightTest.quickWritesKeepTheirShieldWhenTheyFillMostOfTheTime`.
