# A copy of the main store deleted the live cluster's files

**Found by** an outside test of backups.

**How it showed.** A cluster had a data store. A node was started on a copy of the main store, compacted and cleaned, and the live cluster's files were gone.

**Cause.** The copy's layout names the same further stores, and their claims fit any copy. There was also no way to give a copy other addresses, so several stores could not be tried safely at all.

**Fix.** Each further store has numbered records of its owner (`OwnerRecords`), and `Tenancy` has two guards:

1. A node whose main store has another address than the owner's writes a mark, and looks for it at that address. If it is there, this is another name of the same store. If the same claim is there without it, the original still
   exists, and the node refuses to start.
2. If nothing can be reached there, the node bids and waits 6 s. Running nodes of the owner change the store only within 4 s of reading the records, and turn a bid down. The refusal and the takeover compete for one
   put-if-absent. A node that finds the store taken answers `unavailable` for good.

A main store that is not the owner may name copies of the further stores (`Relocation`). That rule [proved too loose](wrong-flags-rewrote-the-layout.md).

**Rejected.** A counter that both stores raise at each start refuses a real restore of the main store alone, and passes a copy that was made since the last start. A heartbeat alone passes a copy while the original is stopped.

**Cost.** A server lists one small folder in each further store every 2 s, and a worker does so at most every 4 s while it writes. A cluster with one store pays nothing. After a restore the first start may take 6 s more. Moving a
main store now needs the old one gone or retired.

**Limits.**

- Stores that only 0.3.0 has used name no owner, so the first main store that this release opens gets them. Nothing in them tells a copy from a main store that was moved earlier. A node of 0.3.0 obeys no record.
- If the original is out of reach and has no server running, a copy takes the stores over, as a real restore must. The original is then refused, so the two never both write.
- A request that was sent within its lease may land after a takeover.

**Tests.** `TenancyTest`, and `BackupTest.aTrialLeavesTheLiveClusterAlone`. The simulation has one store, so this rule has no mutation.
