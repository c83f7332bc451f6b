# A purge at level 5 left the disk caches

**Found by** a tester, with `tools/02`. With `--feature-level 5`, an erased value stayed in the cache of the very server that purged.

**Cause.** The workers' task needs level 6, and `CopyErasure` returned for that reason before it came to the servers.

**Fix.** The level now only chooses the workers' task. Servers are asked at any level, since one that does not know the request merely refuses it. Below level 6 a worker of its own keeps such a block for up to a day.

**Test.** `PurgeTest.aDiskCacheForgetsAReleasedFileThatStillExists`, at level 5.

**Cost.** None.
