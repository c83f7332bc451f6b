# Cleanup went on with no checkpoint

An outside test of our own caveats showed it (`caveats/38`). Checkpoints could not be written, cleanup deleted a compaction's inputs, and then the compaction's slot was lost. The runbook's steps should have lost only the commits from that slot on, but the earlier rows were gone too.

A full store must be swept before it has room for a checkpoint. So background cleanup passed over any failure of its checkpoint, and `tidemark clean` did not try one until it had swept.

Now both write the checkpoint first, and go on without it only if the store has itself said that it is full. We decided against a trial put, which an outage fails too. `tidemark clean` may write two checkpoints in the place of one, and garbage stays for as long as checkpoints fail.

`SuccessorsTest.onlyAFullStoreIsSweptWithNoCheckpoint` shows it. The oracle now demands of every deletion that no state since the newest checkpoint needs the object.
