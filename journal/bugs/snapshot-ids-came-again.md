# A table that was made again or restored reused snapshot ids

**Found by** outside tests of Spark's streams and of the runbook's restore.

**How it showed.** A restarted stream skipped the new table's first commits, a cached Spark table read the new rows under the old columns, and a page token went on in the history after a restore.

**Cause.** A snapshot's id was its instant, and instants come again. Page tokens, plan tokens, barriers and the names of manifest lists and delete files went by instants or file ids too.

**Fix.** A commit's record has a random id, in a field that 0.3.0 reads. A compaction's record has no such field, so its id is a digest of the table's id, its instant, its parent and its time (`SnapshotIds`).
A plan takes only an exact id. Tokens carry such a digest of their snapshot, and files are named by id or content.

| Option for compactions | Verdict |
| --- | --- |
| A new field at level 3 | A new cluster is at level 1 for five minutes, in which a script that rebuilds a table would still collide. |
| Instants in a name's first life | A table that is created after a backup has a first life twice. |
| Always derive | Ids that streams hold from 0.3.0 would change, and servers of two releases would disagree. |
| **Derive from an instant that the table's header names** | It is 0 in a table that is created while no older node has been heard, and otherwise the rise to level 3. |

**Cost.** No request. A snapshot takes 16 more bytes in a compressed checkpoint, and a page token 11 characters. An instant no longer works as a snapshot id, which the manual never promised.
Naming a delete file takes a pass over its positions. If a server of 0.3.0 joins a table whose ids are derived, a reader that changes servers at a compaction gets an error.

**What remains.** Below level 3, an upgraded table's compactions keep their instants, and its tokens in index order have no digest. `at` and `Tidemark-Seen` name bare instants, which a restore uses again;
the runbook has every writer stopped for one. A PyIceberg handle of a dropped table names neither a snapshot nor a table in its plans, so it reads the new table under the old columns until it is loaded again.

**Ruled out.** The Java client's resumed replies check what they have given by a checksum. Copies of rows have random names, and manifests are named by content.

**Test.** `SnapshotIdsTest`. All three cases failed before the fix.
