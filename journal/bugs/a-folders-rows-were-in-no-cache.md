# A folder's rows were in no cache

**Found by** an outside test of the manual's caveats (`caveats/33`). While a main store in a folder was away, a lookup of a known instant failed, though it had just been answered 20 times.

**Cause.** Only distant stores have the disk cache, since the operating system caches a folder.

**Fix.** A server keeps its last small reads of that folder in memory (`LastReads`), and uses them only when the store is away. So a lost or changed file is noticed as before. The disk cache would have copied gigabytes from one local disk to another.
At first it kept no read of over 256 KiB or 16 ranges, and only one read a millisecond, so a larger lookup still failed. Now it keeps any read that fits, and a calm server saves up its allowance for a second.

**Cost.** It takes up to a 128th of the heap, and up to two copies or 64 KB a millisecond. The time was not measured.

**Test.** `LastReadsTest`.
