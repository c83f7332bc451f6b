# An older worker could not read a deletion

**Found by** an outside test of upgrades. A worker of `461ac376` that starts at feature level 5 is ready. If it was the only one, deletions waited with no error.

**Cause.** At level 5 a condition of over two ranges is packed, and its tasks carried it so. The deletion tried for two minutes, and was then `refused` with the worker's "cannot read its task". Our first tries deleted one value, and passed.

**Fix.** While the server hears a node of a lower level, those tasks carry the plain list. A deletion of 10,000 values on such a worker now takes a second.
Refusing the worker was the other option. It cannot be made to say so itself, and builds and compactions that it does well would have stopped.

**Cost.** While that worker runs, a deletion's sequencer holds its condition unpacked, as at level 4.

**Test.** `OlderWorkerTest`.
