# A list of over 64 MiB of keys stopped its index

**Found by** outside tests: `api/11` and `tables/04`. The file committed. Then every lookup got 413, and no later file was indexed, since the error named no file to pass over.

**Cause and fix** are in [the account of long rows](one-row-under-a-list-index-ended-every-worker.md). Such a row is now indexed like any other.

**Test.** `LongListsTest.aListOfMillionsStopsNeitherLookupsNorItsIndex`.
