# Builds on followed tables hung or were refused

**Found by** outside tests of following, of Delta tables and of what we assume about stores.

| Script | Cause | Fix and cost | Test |
| --- | --- | --- | --- |
| `following/01` | The first deletes waited for a sorted index on their key. That serves only once it is ready, and became ready only after them. | They wait only for a hash index. With a sorted one, the key columns are read twice. | `FollowedUpsertsTest.aSortedIndexOnTheKeyDoesNotWaitForItself` |
| `lagging/02` | An index was planned on the columns of the last poll. | The request looks at the source, and waits up to 5 s for other columns. If the source cannot tell, the known columns serve, and an unknown one is `refused`. It costs one look for each new index. | `DeltaFollowingTest.aColumnThatWasJustAddedCanBeIndexed` |
| `lakes/12` | A missing file counted as deleted only beside a current file, and an empty table has none. | The current commit's file is the witness then. | `aTableThatWasEmptiedAndVacuumedGetsItsIndex` |
| `assumptions/05` | Only the cluster's own store turned a denial into damage of a named file, so under vended credentials nobody asked whether the file was gone. | `CatalogPlaces` does so too. | `RealCatalogsTest.aDenialOfVendedCredentials…` |

For `lagging/02` a whole catching up would have been simpler. But that asks for the first deletes, which a large table leaves for this very build.

The earlier fixes of `lakes/04` and `assumptions/04` now have tests too: `aReplacementThatCleansTheFollowedCommitAwayIsFollowed`, and S3's form of a denial in `RemovedFileTest`.
