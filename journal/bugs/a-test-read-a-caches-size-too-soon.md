# A test read a cache's size too soon

`SharedCacheStoreTest.aPurgeErasesDeletedObjects…` failed once, on a machine with seven times as much work as cores. After the erasure, one cache still counted more bytes than it should.

**Cause, by reading.** The erasure drops blocks from several threads. Caffeine deletes each file at once, but a thread that finds its lock taken leaves the sum of weights for later. The test read that sum. The failure did not print it, and I did not reproduce it.

**Fix.** `DiskCache.usedBytes` has the cache finish that work first.
