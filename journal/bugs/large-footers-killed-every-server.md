# An import of large footers killed each server in turn

**Found by** an outside test of files and their formats.

**How it showed.** An import of 64 files, each with 200 columns and 100 row groups, ended both servers of 1 GiB with `OutOfMemoryError`. Release 0.3.0 does the same.

**Cause.** Up to 32 footers were decoded at once. Each was checked against the heap alone, and nothing added them up.

**Fix.** Every decoder in `ParquetFiles` takes a turn (`FooterTurns`), and counts 16 bytes for each byte of a footer over 16 KiB. Those that go on to check values share an eighth of the heap, and the others a sixteenth.
The `HeapGate` could not serve: its holders open files, and a check of values waits at it, so they would have waited for each other. With shares of their own, every wait goes in one direction.
The import of a folder also keeps one copy of equal outlines, where it kept one for each file.

**Cost.** Fewer large footers are read at once: with 1 GiB, four of 2 MB are checked at a time. A commit or a cold lookup with a footer over 16 KiB can wait behind them.

**Test.** `WideFilesMemoryTest.anImportTakesFilesWhoseFootersDoNotFitTogether`, whose server died without the fix. A first version committed the files to an existing table, and passed without it, since that reads only eight local footers at once.

**What is left** is [a death beside cached footers](huge-values-beside-cached-footers.md).
