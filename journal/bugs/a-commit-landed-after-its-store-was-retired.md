# A commit landed after its store was retired

**Found by** reading, and then shown in the simulation. A commit read its part, and was held up while that store was lost and retired. It was then acknowledged, with a file that was known to be gone.

**Cause.** The lease on retirements guarded only the reads.

**Fix.** A commit notes how many stores are retired before it reads, and renews that lease if need be before it queues. Under the table's lock it is refused with `unavailable` if there are more, so its next try reads its parts again. Compactions and the other records that go through a job have the same check.

**What remains.** A commit whose slot is already being written can land. It was decided before the retirement, like any other whose store is lost a moment later, and `repair` waits for it and names its file.

**Cost.** No request while the lease holds. Each retirement makes the commits and jobs under way try again.

**Test.** `SeveralStoresTest.aCommitThatReadItsPartBeforeTheRetirementDoesNotLand`. The check of jobs has none of its own.
