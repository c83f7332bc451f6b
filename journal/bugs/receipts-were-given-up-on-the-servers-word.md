# Receipts were given up on the server's word

**Found by** an outside test of stores. A proxy denied one run of receipts to the server alone. `repair --give-up --trust` removed the sound run, and a file then committed twice.

**Cause.** The workers were asked about data files and [deletes](deletes-were-given-up-on-the-servers-word.md), but not about receipts.

**Fix.** They read the run too (`ReadReceipts`). If one of them can, the request is refused.

**Cost.** One more kind of task at feature level 3, which runs of receipts need anyway.

**Test.** `ReceiptArchiveTest.aRunThatAWorkerCanReadIsNotGivenUp`.
