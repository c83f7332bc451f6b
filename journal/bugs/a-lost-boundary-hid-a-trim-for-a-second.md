# A lost boundary hid a trim for a second

**Found by** an outside test of recorded histories. A commit was acknowledged, `clean` trimmed the log, and the new boundary was deleted. A follower that had been paused for 0.2 s answered without the commit.

**Cause.** A follower looks at the checkpoints only after a second without reading the log. Its [question about the absent slot's witness](a-follower-missed-a-slot-lost-at-once.md) did not help, since the trim had deleted that too.

**Fix.** A trim leaves the witnesses to the sequencer's tidying, unless the table rests or is dropped. A follower whose log ends too soon looks at the checkpoints before it gives `damaged`, and goes on from there. At first it did not, and gave a false `damaged` for up to a second. Waiting a second before deleting the slots would
also cover a separate log store, but would add that to every `clean` and purge.

**Cost.** A table that is awake keeps up to 64 more empty objects for each term, until a term tidies them or the table rests. `DamageTest` harms only the newest ten, which keeps its time down.

**Test.** `LostObjectsTest.aBoundaryThatIsLostAtOnceHidesNoTrim`.

**Left.** A separate log store keeps this gap, as in `known-bugs/operator/63`. So does a table that is dropped and deleted within that second.
