# Receipts of files grew for good

**Found by** reading, in [the work on large imports](../decisions/large-imports-beside-writers.md#receipts-still-grow).

**How it would show.** Each imported, registered or appended file left 24 bytes in every server's heap and checkpoint: 35 MB a day if the standard workload wrote through Iceberg.

**Cause.** A file's age says nothing about whether it was committed, so no receipt could be forgotten.

**Fix.** Cleanup moves receipts that are older than `request_seconds` to sorted runs on the store, 32,768 at a time, and merges runs of like sizes up to 1 GB. It reads a run back before it records it.
A commit looks its files up before the lock. Its record says at which instant, and the lock refuses it if a later receipt has moved meanwhile.
The receipt of an Iceberg client's file stays in the state while the file is on the store, since cleanup goes by it.

So the heap has the receipts of `request_seconds`, those of clients' files that exist, and up to 32,768 more.

**Cost.** Once a table has runs, a commit of files reads one page of 16 KB from each, for each file, in one more round trip. There are at most about a dozen, and one more for each 67 million files.
A lost run makes commits and imports of files from outside the store `damaged` until it is restored. Parts and Iceberg clients' own files go on. It needs feature level 3, because 0.3.0 would not look at the runs.

**Test.** `ReceiptArchiveTest`. Its first case fails without the step in cleanup. The simulation has too few files to move any, so there is no mutation.
