# The duplicate keys of a huge table were never counted

**Found by** an outside reading of `DuplicateReport`. With 160,000 files on a server of 192 MiB, the record-key index became ready and `duplicate_keys` stayed null. Iceberg clients were then never told the key.

**Cause.** The count made a list of all imported files, so it was not begun if that list would not fit.

**Fix.** It needs only their ids, and goes through the files without keeping them. While it waits for debt or for a file that is behind, it looks at those files alone. The same table then had its 160 duplicates counted a second after the index was ready.

**Cost.** A few passes over the file list, once for each such index, and some tens of bytes a file while the count runs.

**Test.** `ManyFilesTest.everyCommandWorksInASmallHeap`.
