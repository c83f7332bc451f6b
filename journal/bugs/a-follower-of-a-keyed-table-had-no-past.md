# A follower of a keyed table had no past

A tester of the new snapshot ids followed a keyed table of a Tidemark catalog. Every earlier `at_time` was `expired`, where 0.3.0 gave the rows.

**Cause.** The follower took our barriers for commits that it could not read, and recorded a gap at each.

**Fix.** A snapshot's parent is the nearest ancestor that is no barrier.

**Cost.** None.

**Test.** `BarrierSourceTest`.
