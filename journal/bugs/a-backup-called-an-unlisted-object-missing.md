# A backup called an unlisted object missing

Seed 498 failed, at the commit "Run CI's history check on MinIO with four drives". Two runs of a backup overlapped, and one called a table damaged, for a deletion vector whose two copies were both there.

**Cause.** A run took an object for lost if the cluster's listing lacked it. The simulation's store now hides a name from listings while it is put again, as MinIO with several drives does. Here the other run put it again in the backup, and the simulation hides a name in all its stores at once, which is more than a real store does. But a repair that writes a twin again in the cluster can bring about the same.

**Fix.** Before it calls an object lost, a run looks for it by name, and makes another pass if it is there. The simulation is unchanged.

**Test.** That seed passes with only this change. Later changes have given it other events, so `BackupsTest.anObjectThatListingsLackForAWhile…` now scripts the case.
