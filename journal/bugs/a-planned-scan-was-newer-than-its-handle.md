# A planned scan was newer than its handle

**Found by** an outside test of the manual's caveats (`caveats/16`).

**How it showed.** One PyIceberg scan gave one row, and after another writer's commit two.

**The cause.** PyIceberg's request for a plan names no snapshot, and we planned the latest.

**The fix.** A load leaves its snapshot's id in a cookie (`LoadedSnapshot`), for followed tables too, and such a plan uses it. The instant in the older cookie would not do: of two replies that cross, the older could win, and a writer would miss its own commit.
Two handles of one catalog object still send the same request, so the older reads the newer's snapshot.

**The cost.** A handle must be refreshed, and fails once its snapshot has expired, as on any Iceberg table. The fix waits for feature level 5.

**The test** is `test_a_handle_stays_at_its_snapshot_until_it_is_refreshed`.

**The older handle now gets an error.** No reply can give it its own rows, since the newer handle's request has the same bytes. So each handle's name mapping has a name for its last write, and a plan begins with an empty file whose column has the planned one's (`OldHandles`). The error says to refresh the handle. A compaction changes no name.

A session gets that file once it has loaded the table twice and seen other rows, which a refresh also does. It costs a put for each planned snapshot, and a read in each scan. A query of an older handle fails even if its own rows are unchanged.
We feared for threads that share a catalog object and each load and scan. Before the fix, none of 757 such scans by eight threads was overtaken, at about seven commits a second.

Polars knows no name mapping, and so still reads the newer rows, as `known-bugs/caveats/16` now shows. So does a client of a followed table that may not reach our store. The test is `test_an_older_handle_fails_rather_than_read_the_rows_of_a_newer_one`.

**Cleanup deleted that empty file**, as a test of this fix found. On a table with values in its paths, a refreshed handle failed with `FileNotFoundError` after a few seconds. Cleanup looks for metadata that names an expired file. It took every Parquet file there for a delete file, and removed what it could not read as one, while servers went on naming it. The empty files of manifest lists had the same fault. `NamedFiles` now reads only manifests and delete files. The test is `NamedFilesTest`.

**Later.** Polars, and a client that may not reach our store, [are now stopped too](polars-read-through-an-old-handle.md).
