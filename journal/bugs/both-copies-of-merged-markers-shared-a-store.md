# Both copies of merged markers shared a store

**Found by** a tester, who ran `damage/02` again after [its fix](markers-had-no-repair.md). It failed in three runs of seven, all on overloaded cores. In the one that listed the stores, new runs of markers had both copies in one data store. `repair` had said that all was well, and the loss of that store then stopped late commits.

**Cause.** New names avoid a store that is slow or away, even if that leaves one store for both copies. `CrowdedTwins` moves such objects apart later, but knows no markers.

**Fix.** A merge of markers takes a name whose twin lies in another store, even a slow one, since no commit waits for it. A run whose copies share a store though another is there is merged by itself, as one among the uploads is.

**What remains.** That move waits for the table's next record, and `repair` does not wait for it. Runs of request ids are still not moved apart.

**Test.** `LostMarkersTest.copiesThatShareAStoreAreMovedApart`. It was not run without the fix. With it, the script on two tables passed three times of three beside 300 seeds of the simulation, which passed too.
