# A lost list hid replaced files from a purge

**Found by** an outside test of erasure. With one list in `released/` lost, a purge found nothing, though an original still had the erased row. With one damaged, every purge failed.

**Cause.** Nothing recorded that a list had been written, and a damaged one ended the report.

**Fix.** Each list gets an empty witness in the main store, also those of earlier releases at their table's next round of erasure. The report names a damaged list, or the witness of a lost one, and goes on.

The names in a lost list cannot be had again, since the ledger has only digests. Comparing the lists with the count of receipts would raise an alarm for every Iceberg append.

**Cost.** One more put for each list. A report reads each list once more.

**Limit.** A list that is lost with its witness, or before it has one, goes unnoticed.

**Test.** `RepairTest.aPurgeSaysThatAListOfReplacedFilesIsDamagedOrLost`.
