# A checkpoint's keys had one copy

**Found by** a tester of the encrypted checkpoints, before their release. After a purge, the loss of `log/TABLE/keys/N`, or one wrong bit in it, left the table `damaged`, with a backup as the only way back. Release 0.6.0 has no such object, so the fix had doubled the objects that could take a table with them.

**Cause.** A purge or a rest leaves one checkpoint and no earlier slot. Its keys were stored once, though they also open the pages, which are stored twice for that very reason.

**Fix.** The keys have a twin. The writer stores and reads back both before it looks for a later checkpoint, so a trim sees both or the writer sees that trim's checkpoint. A trim destroys both. The checkpoint itself still has one copy, as in 0.6.0.

**Cost.** Two more requests for a checkpoint, off the lock, and one more put and stub for a trim. A load costs the same.

**Test.** `TermsTest.anyOneObjectMayBeLostOrRotten` for `keys`, and `aCheckpointThatLandsAfterATrimCannotBeRead` with the twin's put held. `CheckpointPagesTest` counts the two requests.

**Later: a bad sector.** A second reader saw that the twin was tried only after damage or loss, and a bad sector shows as `unavailable`. The read now goes through `Twins.either`, as for all other twins (`CheckpointPagesTest.keysThatCannotBeReadComeFromTheirTwin`).
