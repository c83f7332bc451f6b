# Parquet scans of a wide table killed the server

**Found by** an outside test of files and their formats.

**How it showed.** 32 scans as Parquet of a 220 KB file with 400 columns ended a server of 1 GiB with `OutOfMemoryError`. Nobody got 503.

**Cause.** A scan claimed memory for its writer by the table's stored bytes. But the writer holds an open page for each column, of 150 to 200 KB however well it compresses. Lookups left those pages out too.

**Fix.** A scan also claims `ParquetWriter.pageBytes` for the columns and rows that it asks for, which is up to 320 KiB a column. A lookup claims the same as its answer grows.

**Cost.** Fewer such reads run at once, and the others get 503. With 400 columns, a server runs about one for each GiB of heap.

**Test.** `WideFilesMemoryTest.parquetScansAtOnceOfAWideTableAreWholeOrTurnedAway`, whose server died without the fix. No test covers the claim of lookups.

**Still open.** A scan that needs more than its share runs alone, so one scan of about 10 columns for each MiB of heap still ends the server (`known-bugs/files/52`).
A refusal by the estimate would also turn away scans that fit, such as 6,000 columns with 1 GiB. Smaller pages for wide tables would help, and were not tried.
