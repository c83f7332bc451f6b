# A followed table stayed damaged by a lost vector

**Found by** an outside test of several stores. A deletion vector was lost in the main store, and its second copy went with a retired store. The latest snapshot stayed `damaged`.

**Cause.** After a retirement, a followed table read its deletes from the source again only if the first copy had been in the retired store. `repair` never did so, and it refuses to give up a followed table's deletes.

**Fix.** `LivenessRepair` has a followed table take the harmed files in afresh, once the stores have answered for both copies and the spare. `repair` does that for every object, and a retirement for those that it has left with no sound copy.
With no retirement it still takes a `repair`. The earlier snapshots of those files expire, and an operator may prefer to restore the object.

**Cost.** None for a sound table.

**Test.** `MendedFollowerTest.aVectorThatHasLostBothCopiesIsReadFromTheSourceAgain`. Both of its cases failed before.
