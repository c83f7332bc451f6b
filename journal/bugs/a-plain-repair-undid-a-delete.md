# A plain repair brought a deleted row back

**Found by** an outside test of the repairs of damaged objects. A vector and a shard of the delete log were lost together. `repair` replaced the vector with one that lacked a plain delete, so restoring both objects did not help.

**Cause.** A superseded row that was not in the log counted as one of the vector's, though its shard was lost. The counts then matched by chance.

**Fix.** No vector is made again for a file that a lost shard covers. Both objects are named.

**Cost.** Such a vector must be restored or given up, or the shard restored first.

**Test.** `LostDeletesTest.noVectorIsMadeAgainBesideALostShardOfTheLog`.
