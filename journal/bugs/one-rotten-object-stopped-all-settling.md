# One rotten object stopped all settling

**Found by** outside tests of the core and of damage. Bit rot under MinIO made every read of one imported file, or of one run, break off. Each round of settling failed, `compact` and `repair --give-up` never answered, and the run was never rebuilt.

**Cause.** A lasting read error is `unavailable`, like an outage, and only `DamagedObjectException` was passed over or repaired.

**Fix.** `ReadFaults` takes the object's name from the failure's text, and the server reads it. After 10 s of failures, while other objects of that store are served, `Job.run` turns the failure into damage. Servers do the same in the background for failed lookups. The store's own errors and the messages between nodes are unchanged, so an outage discards no run and 0.3.0 is not misled.

**Cost** (by reading, not timed). After a task has failed on a read, the server reads that object once, and up to four others while it fails. The first round that meets such an object takes 10 s longer.

**Test.** `UnreadableObjectTest`: `upkeepPassesOverARottenFileWhichCanBeGivenUp`, `aRottenRunThatOnlyLookupsReadIsRebuilt`, and `anOutageDiscardsNoRun`, which passed before too.

The first version could not give up a file whose look failed as well as its reads. An object that fails even a look, and is the table's only one in its store, is still taken for an outage. Random runs have no such fault, so the rule has no mutation.
