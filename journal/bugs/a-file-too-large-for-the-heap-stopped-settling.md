# A file too large for the heap stopped all settling

**Found by** an outside test of damage. An imported file with one huge key page made `compact` and `repair --give-up` fail with 413, and small files were never joined.

**Cause.** Only damage was passed over.

**Fix.** Upkeep, the paying of debt and `Examiner` pass over the file that a `too_large` failure names. It can be given up if it is too large for the sequencer and the workers alike.

**Cost** (by reading, not timed). `compact` reports such a file as `damaged`, after doing all else.

**Test.** `UnreadableObjectTest.upkeepPassesOverAFileThatIsTooLargeForTheHeap`.

Turning it into damage for every job would have made a build wait for ever where only the server has the heap.
