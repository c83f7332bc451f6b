# A table made in a server's first seconds got derived ids beside a running 0.3.0 server

**Found by** a test of mixed clusters. The two servers gave one compaction different ids, and the older refused the newer's page tokens.

**Cause.** `TableMaker` went by the nodes that had called. An older server calls only once it has found the new one, which can take 10 s.

**Fix.** At its start a server asks every listed server whether it is an older one of this store. If one is, its new tables keep instants as ids until the level rises.
Holding back for any listed server that is unheard would have let a dead entry deny derived ids to a cluster of new servers.

**Cost.** One more listing and one introduction for each listed server at a start. The first creation of a table waits for the answers: 2 s if an address is silent, and at most 5 s, after which it keeps instants.

**Test.** `SnapshotIdsTest.anOlderServerThatHasNotCalledYetHoldsIdsBackWhileItRuns`.

**Left.** An older server that joins later, or is paused or cut off during that start, still disagrees on such a table's ids and refuses its index-order page tokens.

`known-bugs/operator/61` shows that. A review feared that an id could be misread, but in both directions the plan is refused: 0.3.0 takes an id above its instant only exactly, and this release never takes an instant.
That release cannot be taught the ids. Keeping instants until the level rises would bring back the wrong answers of a table that is made again in a new cluster, which is worse than this error.
