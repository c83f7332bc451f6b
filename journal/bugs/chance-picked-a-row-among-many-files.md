# Chance picked a row among many files

**Found by** a review of [the fix of `journey/02`](an-import-kept-part-9-over-part-10.md). Beyond 2 million rows, 1,024 files or 256 MiB, files named by UUIDs were not compared, so an older row could win. Folders named by UUIDs were never compared.

**Cause.** The check borrowed the search of a first import, with its limits. That import reads no keys otherwise, but a later one reads them all anyway.

**Fix.** `RandomNames` compares any number. It keeps 8 bytes of each key's digest, and takes a share of the digests in each pass, so its memory is bounded.

**Cost.** One read of those files' keys for each 4 million rows of a folder, which is 13 at the limit of a commit. Not timed.

**Test.** `UnclearInputTest.chancePicksNoRowAmongManyFilesOrFolders`.
