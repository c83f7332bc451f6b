# Cleanup took the second copy of unsettled keys

**Found by** reading `Cleanup.expire`, and reproduced in a scripted simulation. An unreadable file keeps later commits in the tail. One of those commits has its file compacted, and cleanup expires that.

**Cause.** The keys of written rows usually have no twin, since they [can be read again from their file](a-lost-key-set-ended-a-table.md). Expiry took that file, and left the twin to a round that looks at 32 objects in two minutes. A key set that was lost before the expiry, or before that round, was lost for good. Giving it up brings back the rows that it replaced.

**Fix.** Before it records an expiry, cleanup gives each such key set two copies and reads them back. One that is lost already is first made again from its file. If that fails, the horizon still moves, but that one file stays until a later round, and a `clean` reports the failure.

**Cost.** A few reads and a put for each such commit, once. While the store of either copy is away, that file is not erased.

**Left on purpose.** A full store expires the file with no twin, since only expiry can make room. The round of twins then writes it.

**Tests.** `TwinsTest.unsettledKeysGetTwoCopiesBeforeTheirFileExpires` and `aFileStaysUntilItsUnsettledKeysHaveTheirTwin`, and the mutation `keys-before-expiry`.
