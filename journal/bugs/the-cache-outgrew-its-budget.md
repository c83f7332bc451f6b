# The cache outgrew its budget

**Found by** an outside test that imported a keyed table in parts (`tables/08`). The server ran out of memory, though each part was far below the limit.

**Cause.** The cache said that it held 28 MB, where a histogram of the heap showed about 50. It weighed a footer by its columns alone, and did not weigh its key, which keeps an unpacked file alive. Besides, tables and take-ins may fill three quarters of the heap "since caches give way", but nothing told the caches, which may take a third.

**Fix.** A key's origin and a footer's fixed part count towards the budget. The lists of files and the take-ins are in an account to which caches give way. Nothing else does, since a take-in's estimate overlaps with its own claims for its body and footers, and it would have shut itself out.

**Cost.** The cache holds about half as many footers of narrow files.

**Left.** With the collector of `cluster up`, a server of 128 MiB still ran out at 60,000 to 80,000 files, with about 80 MB live. That is half the least heap that the manual allows. With G1 it did not.

**Tests.** `ReadCacheTest.aCacheGivesWayToListsOfFiles`, `FileRoomTest.aTakeInIsCountedAgainstTheCaches` and the command line's `ManyFilesTest`.
