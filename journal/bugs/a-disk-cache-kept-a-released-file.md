# A disk cache kept a released file's erased rows

**Found by** a tester, with `tools/01`. An imported table on S3 was purged, and its released original was deleted. `unerased` named nothing, and the row lay in a node's disk cache.

**Cause.** A purge erased only the blocks of objects that were gone. An original always exists during the purge that releases it.

**Fix.** The purge also sends what the locations of all released files with erased rows begin with, and each cache erases those objects. A list of the files could have hundreds of megabytes, and emptying the caches would slow every other table. A server of 0.6.0 ignores that text, and workers get it from level 7 on.

**Test.** `PurgeTest.aDiskCacheForgetsAReleasedFileThatStillExists`, and `SharedCacheStoreTest` for other servers. No test fills a worker's cache.

**Cost.** A purge reads the lists once more. Files that are still in use leave the caches too if their locations begin in the same way.

**Still open.** The tester also saw a dropped table's values stay in the caches. They go within a day.
