# Iceberg's time travel missed a commit after a start with a fast clock

**Found by** a tester (`terms/08`).

**How it showed.** A server started with a clock that was 40 s fast, which was then put right, and took a commit. A minute later, a read as of that moment lacked the commit.

**The cause.** The snapshot log ended a lost span with the snapshot from before it. The commit's own time lay inside the span, so the old snapshot came last.

**The fix.** The span ends with the newest snapshot up to then, and stays hidden as a whole, as it is for `at_time`. Ending it at the first later snapshot would trust that snapshot's clock, though a slow one would then uncover a time that really was lost.

**The cost.** Time travel into such a span fails until its end.

**The test** is `HiddenSpanTest`.
