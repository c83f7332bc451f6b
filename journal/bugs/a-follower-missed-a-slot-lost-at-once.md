# A follower missed a slot that was lost at once

**Found by** an outside test of recorded histories. The newest slot was deleted just after its commit was acknowledged, and the other server answered without that commit until its next ping.

**Cause.** A follower asked the witness only after a second without reading the log, so it took the hole for the end.

**Fix.** Every confirmation asks for the witness of the first absent slot, by its name, while it checks the boundary. If there is one, the slot was lost or has just been written, so it is read once more. A listing would
need no name, but costs far more than a `HEAD` on S3 and MinIO.

Asking by name showed two siblings: tidying and trimming both kept only the newest entry, which could be past the hole. Tidying now leaves the entries of the last 2 s, and [a trim leaves them all](a-lost-boundary-hid-a-trim-for-a-second.md).

**Cost.** One more request in each confirmation, which concurrent reads share. It adds no round trip. The table has one client's key lookups on a follower beside ten commits a second, with both nodes and the store on four cores of a busy machine.

| Store | p50 before, ms | p50 after, ms | Pause of commits after a kill, before and after, s |
| --- | --- | --- | --- |
| Folder, two runs | 3.4, 2.7 | 3.2, 3.6 | 1.5, 1.2 and 1.5, 1.5 |
| MinIO, one run | 8.1 | 9.3 | 1.3 and 1.3 |

No lookup took over 50 ms during those takeovers. Lookups at thousands a second on MinIO were not measured.

**Tests.** Four cases of `LostObjectsTest`, from `aReaderWithNoPauseMissesASlotThatIsLostAtOnce` on. The mutation `witness-read` removes this question too.

## With a separate log store

At first the gap stayed there, since a commit was acknowledged before its witness. Waiting for the main store's witness would let that store's load or absence stop commits and reads, which a log store exists to prevent.

So the log store has a second witness, which commits wait for and reads ask. The main store's stays, and is not awaited: it also shows a log store that has gone back, and is the only one that release 0.4.0 knows.

It costs one put for each slot and one GET for each confirmation, both beside the check of the boundary, so no round trip in turn. Loading a table, and a commit after a second's quiet, take one more listing beside the others.
The mutation `second-witness` removes the wait.

## A third round trip on S3

"It adds no round trip" was wrong for S3. A `HEAD` has no body, so its 404 may be a gateway's, and the store confirmed it with a GET. Only names below `log/` went straight to the GET. With 250 ms added to each request, a cached lookup took three
round trips. Witnesses now go straight to the GET too, and it takes two. `S3BadRepliesTest` counts the requests.
