# A late checkpoint brought an erased value back

**Found by** a tester who followed a lead (`suspects/11`). The network held a checkpoint's put, its sequencer was killed, and a purge named nothing. The put then landed with an erased index value in it.

**Cause.** Only slots were encrypted.

**Fix.** From level 7 on, checkpoints, their parts and the pages of files have keys that a trim destroys. Below that level a purge on S3 names the log. [The decision](../decisions/late-puts-that-have-no-key.md) has the cost.

**Tests.** `TermsTest.aCheckpointThatLandsAfterATrim…`, with the mutations `checkpoint-key-destroyed` and `checkpoint-newest`. `CheckpointPagesTest.fromLevelSeven…` has the pages. The tester's script cannot decrypt a checkpoint, but `StoreAudit` tries every key.
