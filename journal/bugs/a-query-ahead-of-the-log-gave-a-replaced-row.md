# A query ahead of the log gave a replaced row

**Found by** a tester, with `tail/03`. A slow query read a snapshot that the log lacked, and the follower then passed over that snapshot. The query gave both the old and the new row of a key.

**Cause.** The keys of an unrecorded commit were put after the server's shared tail, which by then had later commits. The search took the segments to be in order. It found the key at a later instant in a merged segment, and stopped there. The shared tail could also hold the same snapshot with its keys in other sets than the read's.

**Fix.** `TailIndex.continuedAfter` counts the shared segments only through the last commit that the read's own state has recorded. It costs one comparison for each segment.

**Test.** `UnrecordedSnapshotsTest.aQueryOfOneThatIsNeverRecorded…`, with the mutation `unrecorded-cut`.
