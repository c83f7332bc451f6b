# A plan's copy needed a store that was away

**Found by** reading.

**How it showed.** In a test, the copy of a data file kept its name though that name's store was away.

**The cause.** A name decides its store, and such a copy is named after its content.

**The fix.** The name gets a number until its store is in use, as those of manifests do (`StoreHealth.inAStoreInUse`). Copies of rows get it too.

**The cost.** The copy is written again in the other store.

**The test** is `PlannerTest.theCopyOfAFileAvoidsAStoreThatIsAway`.
