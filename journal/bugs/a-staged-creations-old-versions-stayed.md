# The old versions of a staged creation's files stayed

**Found by** reading the fix in [a staged creation's files stayed](a-staged-creations-files-stayed.md).

**Cause.** Only a table's own cleanup erased a bucket's old versions.

**Fix.** They are erased when the creation is given up, also if its client has deleted the files itself. There is no waiting period, since none of their rows was ever acknowledged.

**Cost.** One look at the bucket's versioning for each such creation, and a listing if it has any.

**Test.** `StagedTablesTest.aVersionedBucketKeepsNoneOfTheirFiles`, on a store in memory.
