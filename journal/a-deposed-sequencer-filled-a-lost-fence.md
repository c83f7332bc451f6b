# A deposed sequencer filled a lost fence

**Found by** a tester who recorded a history under faults. A sequencer was paused and deposed, and the store lost its successor's fence. The old one woke, won that slot and acknowledged a commit that nobody else showed.
With all the successor's slots lost it wrote over them, and their rows were gone with no error, though the witness was there.

**Cause.** Only readers and takeovers asked the witness. After a gap, a sequencer checked just the boundary and the checkpoints.

**Fix.** After a gap of a second it also asks whether the next slot exists, or the witness is further on, and then stands down with an unknown outcome.
It asks after its put, since a pause can fall between a question and the put. The put hides no commit, because a successor's first slot is its fence.

**Cost.** A commit after a quiet second takes one more listing and one more read, beside the two requests that it took already. If the main store is away and the log's is not, it waits half a second.

**Test.** The two cases of a deposed sequencer and lost slots in `LostObjectsTest`.
