# A planned scan was newer than its handle

**Found by** an outside test of the manual's caveats (`caveats/16`).

**How it showed.** One PyIceberg scan gave one row, and after another writer's commit two.

**The cause.** PyIceberg's request for a plan names no snapshot, and we planned the latest.

**The fix.** A load leaves its snapshot's id in a cookie (`LoadedSnapshot`), for followed tables too, and such a plan uses it. The instant in the older cookie would not do: of two replies that cross, the older could win, and a writer would miss its own commit.
Two handles of one catalog object still send the same request, so the older reads the newer's snapshot. A guard file in each plan could make that an error, and was not built.

**The cost.** A handle must be refreshed, and fails once its snapshot has expired, as on any Iceberg table. The fix waits for feature level 5.

**The test** is `test_a_handle_stays_at_its_snapshot_until_it_is_refreshed`.
