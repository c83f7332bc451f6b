# A flipped bit in an imported file gave another value

**Found by** an outside test of imported files, from a caveat in the manual. With pyarrow's defaults a file has no page CRCs. A bit flipped while size, time and inode stayed, a
lookup gave 31340094293 for 31340094037, and a purge copied that into a file with checksums.

**Cause.** Only `repair` ever looked at a file's digest.

**Fix.** Reads of such a file go through `SummedFile`, which reads whole blocks and checks each one's CRC32C. The sums are taken in the same pass as a SHA-256 that must match the digest.

| Option | Verdict |
| --- | --- |
| Check the digest once in each process | Misses every flip after the first read. |
| Check the digest at each read | A lookup of 10,500 rows in as many large files would read 5 TB. |
| Supply the missing CRC of each page | Needs a walk through the page headers, and covers neither those nor the offset index. |
| **Sums of blocks** | Taken. A reader takes them itself for a file of up to 4 MiB. For a larger one a worker stores them, at most 64 KiB, and a record of level 3 names them. |
| Sums of every file at import | 120 TB read before the first lookup. Rejected, as for [digests](../decisions/file-identity.md). |

An import now takes the digest of a file of up to 4 MiB that has no page CRCs. Compaction and export hold a file of any size to its digest, with or without stored sums. Lost sums are taken again from the file.

**Cost.** For files with no page CRCs: up to 4 MiB, one more whole read at the commit and one in each node that reads the file, and a flipped bit makes all of it unreadable there. Above that, a second
whole read in the background, one request more for a node's first read, and up to two blocks more for each read. Other files of up to 4 MiB cost one more request at the commit and at a first read. Not timed.

**Tests.** `FlippedBitsTest.aDigestStandsInForPageChecksums` and `RottenImportTest`. `RepairTest` needed a larger file for its cases with no digest, and `LongPagesTest` allows one block more in a read.

**Left.** Nothing can tell a flip before the digest. Iceberg clients read the file themselves.

A flip before the first read leaves a valid file with another value, which its writer could have meant, so no check can find it. Reading each file whole at its commit would only move that moment, and an import of 120 TB would first read all of it.
A larger limit than 4 MiB would pass `known-bugs/operator/46` and leave the same gap for the next size, so the limit stays. An owner who can afford the read closes the gap with `repair --digest`.

Taking the limit away was tried. The commit took the digest of every file with no page CRCs, and readers took the sums themselves. The script and its control passed. For 16 files of 64 MB in the page cache, on four busy cores, the import went from 0.14 to 0.72 s,
and a node's first lookup in all of them from 0.35 to 1.3 s, in one run each. Both now grow with the bytes. At that rate 120 TB take 19 hours, and a commit is given only 0.2 s for each file beyond the 64th, so large imports that work today would
time out. It was not kept.
