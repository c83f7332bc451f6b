# A moved source kept its deleted rows

**Found by** an outside test of followed tables. After `rewrite_table_path`, plans found no rows. If the first commit in the new place rewrote or merged manifests, later deletes were ignored for good.

**Cause.** The follower took a snapshot's id for the snapshot. A move keeps the ids and changes every path, so the table kept the old paths, and deletes for the new ones matched nothing. A plan dropped each file that its index did not name, even one that the table did not know.

**Fix.** The follower goes on by differences only while the source has the last followed snapshot with the same manifest list, and the table's location leads to the same place. Otherwise it compares in full. A plan keeps the files that the table does not know.
The place and the rules of binding are two more fields in the snapshot's stored listing. Iceberg's parser ignores them, so 0.3.0 reads the record. A listing without them causes one full comparison, which mends what 0.3.0 left, and expires the earlier snapshots if it finds a difference.

**Cost.** One full comparison for each table after the upgrade, and one whenever the last followed snapshot has expired, where a cached manifest list could spare it before.

**Test.** `FollowTest.aMovedSourceIsReadInItsNewPlace`. The simulated source never moves, so the rule has no mutation.
