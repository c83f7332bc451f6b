# An import left files out

A tester imported 1,900 files from MinIO, in the partitions `depot=LHR`, `depot=LHR-2` and `depot=MAN`, and got 1,666 with no error (`specs/03`). On SeaweedFS a third of a lake was missing (`specs/01`). Release 0.5.0 took them all on MinIO.

**Cause.** The faster listing of 0.6.0 asked for each page by `start-after`, took a short page for the folder's end, and counted everything up to a guess's answer as listed. That holds on AWS. MinIO walks `LHR-2/` again for a start inside `LHR/`, counts it against the page, and says that the short page is the last. SeaweedFS passes over the folder `depot=2/` after the name `depot=2`. Our stand-in in `ParallelListingTest` was a sorted map, which does neither. Cleanup, purges, a drop and the migration's search for originals paged in the same way.

**A third way, found while fixing those.** SeaweedFS 4.18 loses names even with its own continuation tokens. In a folder of 2,500 partitions, of which five had been emptied, a stock client listed 997 of 2,495 files, and the listing called itself complete. Five delete markers did the same. So every earlier release could miss files there, after an overwrite or an expiry of partitions.

**Fix.** [The decision](../decisions/a-listing-ends-where-the-store-says.md) has the design. `ObjectStore.page` goes on by the store's tokens, `ListPage.allOf` is the one way through a long folder, and a guess of `ParallelListing` only begins a stretch. SeaweedFS is listed folder by folder.

**Tests.** `S3ListingTest` runs awkward names, a large lake and deleted files on MinIO with one drive and with four, and on SeaweedFS. `ParallelListingTest` answers guesses in four wrong ways, and cuts pages short, with the mutations `short-page` and `guess-closes-gap`. Both scripts failed before and pass now. The new tests use the new method, so they were not run on the old code.
