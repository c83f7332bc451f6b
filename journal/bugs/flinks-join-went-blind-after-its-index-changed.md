# Flink's join went blind after its index changed

**Found by** an outside test of the connectors (`engines/01`).

**How it showed.** An index was made again on other columns under its old name, and a running join found nothing from then on.

**The cause.** The connector kept only the index's name. An id would not have been enough, since a source can swap two columns' names.

**The fix.** A lookup's reply names its index's terms, and the job fails if those that it probes have changed. Its restart chooses again.

**The cost.** One header. A server of an earlier release sends none, and is not checked.

**The test** is `FlinkLookupTest.aJoinThatCannotFindItsRowsFailsAlsoUnderAHintToRetry`.
