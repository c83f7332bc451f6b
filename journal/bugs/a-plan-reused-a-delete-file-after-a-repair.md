# A plan reused a delete file after a repair

**Found by** an outside test of `repair`.

**How it showed.** An imported file was rewritten in another order, and `repair` indexed it afresh. Scans were right, but an Iceberg plan brought the deleted row back and lost a live one.

**Cause.** A shared delete file was named after its data files' paths and their numbers of dead rows. The successor had the same path and number. Manifests were likewise named after paths alone.

**Fix.** A shared delete file is named after the positions themselves, and a manifest also after each file's instant, size and rows.

**Cost.** None that we could see.

**Test.** `MetadataFolderTest`.
