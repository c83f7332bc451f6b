# Lost receipts had no way out

**Found by** an outside test of [archived receipts](receipts-grew-for-good.md). No release had it. With a run lost, every new file was refused, and `repair` named nothing.

**Fix.** `repair` reads the runs and names a lost one. `--give-up` replaces it with the receipts of all files that are still known: those in the state, and those in the lists of replaced files.

It is not done unasked. Those lists leave out a replaced file with no dead rows in a table with no key, and a second import of it would double its rows.

**Cost** (by reading, not timed). A repair reads 16 bytes for each archived receipt. A give-up sorts the known ones in the sequencer's memory.

**Test.** `ReceiptArchiveTest.aLostRunIsNamedAndCanBeGivenUpAndTheTablesFilesStillCommitOnce`.
