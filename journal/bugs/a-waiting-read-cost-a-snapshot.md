# A waiting read cost a snapshot

**Found by** reading the code for [an earlier fix](sound-snapshots-expired-with-a-faulty-one.md). While a read waited for a later snapshot, one with a denied file or too many files was given up for good after a minute.

**Cause.** We had chosen the read over the snapshot, though neither fault says anything about the snapshot.

**Fix.** Such a failure has to outlast the retention, like all others.

**Cost.** Reads of the latest are `not_ready` until the fault is mended, the source expires that snapshot, or the retention has passed, which is an hour by default. A snapshot in doubt that is denied holds up those before it for ten minutes, where it took one.

**Test.** `PassingOverTest`, which used to demand the minute.
