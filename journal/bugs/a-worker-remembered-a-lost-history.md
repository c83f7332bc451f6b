# A worker that ran through a restore left a superseded row alive

**Found by** a reading of `HotKeys`, and then shown by an outside test.

**Cause.** A worker remembers the address below which a hot key's rows are dealt with, by table id. A restore uses addresses and instants again, so the floor was too high and settling passed over a live row.

**Fix.** That memory serves one term, which has a random name. The name travels in the task's output prefix, because 0.3.0 refuses a task with a new field. Tasks of a 0.3.0 sequencer get no memory. Watching for an instant that
goes back would not do, since other workers may take the new history past it.

**The other memory of a worker** was checked by reading. Footers, pages, vectors, key sets, run files, pieces, index copies and the disk cache are all keyed by an object's random name, or by a file's path and ETag. Merge
receipts have names that can come again, but are not cached. `RunFilters`, `RunLives` and `TailedRuns` are keyed by run ids, which can come again, but only servers have them, and a restore needs the servers stopped.

**Cost.** The first round after a takeover logs a hot key's old versions once more. A worker of 0.3.0 still has the bug.

**Test.** `CopiedStoreTest.aWorkerThatRanThroughARestoreLeavesNoSupersededRowAlive` found 101 rows of 100 before the fix.
