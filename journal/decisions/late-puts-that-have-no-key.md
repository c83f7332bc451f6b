# Late puts that have no key

A purge must not call itself complete while a put with erased values can still land and be read. In 0.6.0 only slots had keys, and only those on the chain were destroyed. Older puts were waited out by the servers' clocks.

## Segments that a successor passes over

| Option | Verdict |
| --- | --- |
| A fence names the empty segments that it passes | Release 0.6.0 cannot read a longer fence, and the segments that it has passed would stay. |
| Each sweep lists all lasting names | They grow for ever, by three for each checkpoint. |
| **A sweep lists down to the mark of an earlier one** | Chosen. It writes that mark only after more than 1,000 names, so most sweeps make one listing, as before. |

`unerased` reads the same stretch, and names the log if a fence before the chain has a key. A fence that lands behind a mark is ignored by both: it was never confirmed, so no slot follows it.

## Checkpoints and pages

| Option | Verdict |
| --- | --- |
| A purge puts a stub at each name that may be on its way | The names of parts and pages depend on their bytes. |
| The key of the fence that the checkpoint's cut wrote | No new object. But a lost fence would then take the checkpoint with it, and so the whole table. |
| **An object of keys for each checkpoint** | Chosen, from level 7 on. |

The writer stores the keys, and then looks for a later checkpoint. A trim writes its checkpoint, and then lists the keys. So one of them sees the other, also if the writer was deposed long ago.
Two servers may write one checkpoint, so nothing is random: its key is a hash of the head's token, and a page's a hash of its contents. A page outlives its checkpoint, so each checkpoint repeats the keys of its pages.
Encrypted pages have names of their own. Otherwise a slow writer of the last plain checkpoint could count on a page that it cannot read. Backups stay plain, and need no key.

It costs a checkpoint three more requests in turn, off the lock, and on S3 the looks for the bucket's claim. A trim makes one more listing and one more put, and leaves one more stub. A cold load takes one more round trip. The first checkpoint at level 7 writes all pages again.
The loss of the keys is that of the checkpoint, so they later got [a twin](../bugs/a-checkpoints-keys-had-one-copy.md).

## Puts from before level 7

| Option | Verdict |
| --- | --- |
| Count the hour as the retention is counted | That counts only while a server has the table open, so a table that rests would be named for days. And the store's clock decides whether a signature is too old. |
| One old request at the rise, and then an hour | It still needs a clock for the hour. |
| **Each purge sends a request that is signed 45 minutes after the rise, by the store's clock** | Chosen. If the store refuses that as old, it refuses all earlier ones. No server's clock counts. |

The time of the rise is that of a note in the store. A store that takes old requests keeps the log named until an operator deletes the note.
Our first version gave that one request a signer of its own. The SDK kept it for all later requests of the client, which `S3StoreTest` showed, since it reads once more afterwards.

**What is left.** A store checks a signature when a request's head arrives, so a body can follow later, and a frozen node can sign afterwards. We found no way to stop those puts. Nothing lists a single put that is under way.
A stub at its name would stop a conditional one, but a trim of an earlier release deletes stubs, drafts have random names, and the names of parts and pages depend on their bytes. So the stalled body stays an assumption, for tables that were made below level 7, and the frozen node is [an open bug](../bugs/a-frozen-nodes-checkpoint-lands-after-a-purge.md). Each purge and each rest sweeps those names again.
