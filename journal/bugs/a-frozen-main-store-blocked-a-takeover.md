# A frozen main store blocked a takeover beside a separate log store

- **Found by** a reading of `LossCheck`, and then shown with the log and uploads in folders and a stopped MinIO as the main store. Commits went on until the sequencer was killed, and then none passed until the thaw. Release 0.3.0 took over in 1.2 s. The first guess, that commits stop with the main store anyway, was wrong.
- **Cause:** a takeover waited for the witness, which is in the main store, with no limit.
- **Fix:** with a separate log store, a server that has followed the log with no gap of 3 s since a sequencer or the witness last told it of the end waits only 500 ms. Any other server still waits. A plain time limit would have let a server that was away fence into a lost slot.
- **Cost:** such a takeover takes a second or two longer. While the main store is away, a last slot that is lost within 3 s of its write, as its sequencer dies, can go unnoticed. A server that starts, or was paused, still cannot take over then.
- **Test:** `LostObjectsTest.onlyAServerThatHasKeptInStepTakesOverWithoutTheWitnessOfASeparateLogStore`, which failed without the fix.
