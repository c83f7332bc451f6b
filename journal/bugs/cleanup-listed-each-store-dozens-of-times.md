# Cleanup listed each store dozens of times

**Found by** a tester of large estates (`estate/06`). Putting a table of one row to rest took 1,166 listings on 32 data stores, one after another.

**Cause.** A round listed seven folders in every store, and erasure listed `released/` three times. Most were empty, and an empty listing is doubted: it costs a look at the claim, and a second listing.

**Fix.** A round takes one page of the table's root from each store, which answers for every folder that ends within it. The long folders, `uploads/` and `work/`, come last by name. That page is not doubted, since a blank store only hides garbage until a later round. A purge keeps its doubted listings. Erasure skips the folders that the last round found empty, and asks for the released lists only if it meets an old version of one.
`ClusterStore` asks its stores side by side, on at most 128 further threads for the whole process. So several threads now ask the tests of erasure, and `FilesByLocation` had to become safe for that.
The script counted 99 listings in one run and 165 in another, for several rounds and one erasure.

**Tests.** `CleanupBudgetTest`, which was not run without the fix, and `ClusterStoreTest.aFirstPageClaimsAFolderOnlyIfEveryStoreHasListedBeyondIt`.

**Cost and what is left.** A table of over 4,000 objects pays for the root's page beside the listings of its long folders, so it takes more than two. The hourly erasure adds one listing for hidden objects. Deletes still go to one store after another.
