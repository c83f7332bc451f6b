# A deposed sequencer filled a lost fence

**Found by** a tester who recorded a history under faults. A sequencer was paused and deposed, and the store lost its successor's fence. The old one woke, won that slot and acknowledged a commit that nobody else showed.
With all the successor's slots lost it wrote over them, and their rows were gone with no error, though the witness was there.

**Cause.** Only readers and takeovers asked the witness. After a gap, a sequencer checked just the boundary and the checkpoints.

**Fix.** After a gap of a second, and before its put, it asks whether the next slot exists or the witness has reached this one, and then stands down with an unknown outcome. It asks again after the put if a second has passed meanwhile.

The first fix asked only after the put, beside writing its own witness, so it had to allow a witness of that very slot. A second tester then lost a fence that was its successor's only slot, as on any quiet table, and the commit was lost again.

**Cost.** A commit after a quiet second takes one more round of requests, a listing and a HEAD. If the main store is away and the log's is not, it waits half a second.

**Test.** The four cases of a lost fence in `LostObjectsTest`.
