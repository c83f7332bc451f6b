# A followed table stayed damaged by a lost vector

**Found by** an outside test of several stores. A deletion vector was lost in the main store, and its second copy went with a retired store. The latest snapshot stayed `damaged`.

**Cause.** After a retirement, a followed table read its deletes from the source again only if the first copy had been in the retired store. `repair` never did so, and it refuses to give up a followed table's deletes.

**Fix.** `LivenessRepair` has a followed table take the harmed files in afresh, once the stores have answered for both copies and the spare. `repair` does that for every object, and a retirement for those that it has left with no sound copy.
With no retirement it still takes a `repair`. The earlier snapshots of those files expire, and an operator may prefer to restore the object.

**Cost.** None for a sound table.

**Test.** `MendedFollowerTest.aVectorThatHasLostBothCopiesIsReadFromTheSourceAgain`. Both of its cases failed before.

## Three faults of that fix

An outside test of the fix found them. None was released.

- **A touched file with a digest made every repair fail.** The retake read that file before the repair had accepted it. Now a retake that fails is tried again after the files have been accepted, and only that try fails the repair.
- **A failed retake stayed wanted.** It ran after the operator had restored the vector, and sound snapshots expired. Now a request ends with its call. Each caller has its own, and learns whether it was carried out.
- **A touched file with no digest made every repair fail.** Its retake came first and needed the lost vector. Now one retake has both kinds of file.

**Tests.** `FollowTest.oneRepairMendsALostVectorAndATouchedFile` and `aFailedRepairExpiresNothingOnceTheVectorIsRestored`.

The test above waits for a vector in the main store. Its file had one row, and so only ever got one vector, and the test never ended if that went to the other store. Its rows are now in one file.
