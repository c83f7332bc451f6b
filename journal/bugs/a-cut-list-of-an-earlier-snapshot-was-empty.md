# A cut manifest list of an earlier snapshot gave an empty table

**Found by** an outside test of the manual's caveats (`caveats/29`).

**How it showed.** Time travel gave no rows and no error, for up to a minute after the damage.

**The cause.** A load read earlier snapshots' lists and manifests only once a minute.

**The fix.** It also reads each one whose entry in a listing has changed.

**The cost.** A load that hands out earlier snapshots' lists takes one listing of the table's Iceberg files.

**The test** is `ManifestReadersTest.aCutListOrManifestOfAnEarlierSnapshotIsWrittenAgainByTheNextLoad`.
