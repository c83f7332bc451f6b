# First deletes were lost beside a covering index

**Found by** an outside test of following, `following/02`. It followed an upsert table and at once asked for a covering index. Both ready indexes, and scans too, then gave deleted and replaced rows, with no fault.

**Cause.** The equality deletes of a first snapshot are applied in batches of 2^20 keys. Beside a covering index, a batch with hits in over 128 files goes to the delete log, and a smaller one to deletion vectors.
A new vector counts as having all that the log has of its file. But its task looked only at the rows of the smaller batches, so the logged deletes of that file were lost.

**Fix.** `DeleteSearch` remembers the files for which it has logged a hit. If such a file gets a task for any reason, the task reads all its keys.
Deciding once for all batches would not have been enough, since a batch whose deletes have other columns cannot be logged either.

**Tables that are wrong already.** When a followed table that has ever logged a delete reaches level 5, it is compared with its source at once, and its history too. That mends it and expires the wrong instants. Until that comparison ends it still answers wrongly.

**Cost.** One read of the key columns of such a file, and one comparison at the upgrade.

**Tests.** `aFirstSnapshotWithVeryManyDeletesKeepsThemAll` and `aTableWhoseDeletesAnEarlierReleaseLoggedIsComparedAgain` in `FollowedUpsertsTest`. Both failed before the change.
We also made a wrong table with release 461ac376 and upgraded its node. It answered rightly 304 s later, when the level rose.
