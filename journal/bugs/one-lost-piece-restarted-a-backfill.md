# One lost piece restarted a whole backfill

**Found by** an outside test of indexes. After the loss of one shard of a piece with long keys, `rows_done` fell to 0.

**Cause.** Any piece with several shards was taken for one very large file, and for those the segment was reset.

**Fix.** Such a piece is replaced like any other. Where it cannot be, the reset is followed by the records of the sound pieces, which works at every feature level.

**Cost** (by reading, not timed). In that second case the segment's merge begins again.

**Test.** `StalledWorkTest.aLostShardOfAPieceWithSeveralCostsNoOtherPiece`.
