# A store went back to its canary

Tests of [the last fix for restores](restores-that-went-unnoticed.md) found two setbacks that it missed.

- `assumptions/01 --versions` put a bucket back by deleting its later versions and markers. A server with a new disk gave a lost commit's instant to another.
- `operator/72` went back to a snapshot that was taken while the server ran. The table was `damaged` until `tidemark restored`.

**Cause.** The canary changed only at a server's start, and a versioned bucket kept the old ones.

**Fix.** A server also replaces the canary as it stops, and every 5 s while its tables change, unless another has just done so. It erases the old canary's versions, so the bucket can go back only to a record whose canary is gone. That begins an era with no server's memory. We had written that such a bucket looks like a restart in every byte, which held only because we left it the bytes.

The old records' versions go too, or every listing would step over them. So the oldest record is never deleted, since a store with none passes for one of release 0.4.0. The canary is now put only if absent: a late copy of a plain put would arrive anew, and pass for a restore. Where old versions cannot be erased, as under Object Lock, only starts and stops replace the canary.

**What cannot be fixed.**

1. A disk goes back to a snapshot, and every server's `--dir` is lost or goes back with it. Compare a cluster that was killed at the moment of the snapshot. Every byte, inode and time is the same. A read at a time after the last event must be answered in the second case, and must expire in the first.
2. The servers are killed within seconds of the snapshot, and keep their `--dir`. Compare the loss of the newest slots with their witness entries, which can still be put back and must be `damaged`. Only objects that may never have been written tell them apart.

Both take `tidemark restored`. For the first, skipping instants at every start of a stopped cluster would keep instants from being used twice, though not times. [That is now done](../decisions/every-cold-start-skips-instants.md), and ends the first case.

**Cost.** About 18 requests to the main store every 5 s while tables change, and 7 for each further server. No commit or read waits for them. A stop waits up to 2 s for a store that hangs.

**Tests.** `SetbackTest.soIsOneThatWasTakenWhileTheServerRan`, and `ErasTest.aVersionedBucketCannotGoBackToItsCanary` with the two after it.
