# A cached shard got a healthy worker set aside

**Found by** a review of the code. One worker found a shard missing, another did the task from its copy, and the first was blamed.

**Cause.** Any failure counted against a worker once another had succeeded.

**Fix.** A missing object, which the server has confirmed, counts against nobody. In settling it is repaired at once.

**Cost** (by reading, not timed). None.

**Test.** `OddWorkerTest.aWorkerIsNotBlamedForAMissingObjectOfWhichAnotherHasACopy`.

A corrupt shard that a cache hides still sets its finder aside for 10 s at first, since the fault may be that worker's.
