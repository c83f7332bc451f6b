# A repeated delete was lost beside a worker of 0.3.0

**Found by** an outside test of the repairs of damaged objects. Once, in a random test of a mixed cluster, a row that a give-up had revived outlived its repeated delete.

**Cause.** By reading: a worker's hot keys assume that a key's lower rows are dead. A give-up makes new workers forget them, but not those of 0.3.0. It looked like a stale cache of the old server, but that server had only been asked later, and settling may have come between.

**Fix.** No deletes are given up while a node of an earlier release is heard.

**Cost.** A rolling upgrade must end before deletes can be given up.

**Test.** `GiveUpTest.noDeletesAreGivenUpBesideAnOlderNode` checks the refusal. The loss itself was not reproduced.
