# Two clusters started in one folder

**Found by** a tester of the operator's tools. Two `cluster up` ran at once, `cluster.json` kept the loser's nodes, and `cluster down` left a node running.

**Cause.** Nothing kept a second start from passing the check before the first had saved its nodes.

**Fix.** A start holds a lock on `cluster.lock`, and checks again under it.

**Cost.** The second start waits for the first before it is refused.

**Test.** `LocalClusterTest.ofClustersThatStartTogetherInOneFolderOnlyOneRuns`.
