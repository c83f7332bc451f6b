# `verify` called an index exact from its cache

**Found by** reading, in an outside review. A server that had read a small run kept its blocks. With the run deleted from the store, `verify` still said "exact", and the next server to start would fail.

**Fix.** The passes over entries and data use `Readers.afresh`, which has an empty cache and goes past the disk caches.

A tester then showed the same with a lost delete log, which our first fix had left to the cache. Deletes are now read afresh too.

**Cost.** Each survey reads its footers and directories again. Not timed.

**Test.** `LargeVerificationTest.aCacheDoesNotStandInForALostRun` and `aCacheDoesNotStandInForALostDeleteLog`.
