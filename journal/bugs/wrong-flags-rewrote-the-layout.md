# A node with wrong flags rewrote the layout

**Found by** a test of the fix in [a copy of the main store](a-copy-of-the-main-store-deleted-live-files.md). No release had it.

**How it showed.** After a restore at new addresses, one node got the old `--log-store`. It turned the cluster back to that log, and acknowledged commits were lost. A node with the live `--store` and a trial's `--log-store` was refused, but had rewritten the live descriptor, so that no node could start again.

**Cause.** `Relocation` took "the target has another owner" for "this main store is a copy", and the descriptor was written before `Tenancy` had accepted anything.

**Fix.** The main store records where nodes have run on it, and with which stores (`Homes`). Further stores move only while it is a fresh copy. As a second guard, a main store never leaves a store that it owns, and never moves to one that another main store has used. The order is now: check, own every store, record the home with put-if-absent, write the descriptor. Of two nodes with different flags only one wins the record.

**Rejected.** Asking only the store that is left who owns it fails while that store is unmounted.

**Cost.** With several stores, a start makes one more listing and one more read. A wrong choice at a copy's first start is mended only by copying the backup again. A refused node may put and delete a mark, and one that is turned down leaves its bid.

**Tests.** `TenancyTest.aRestoredClusterNeverGoesBackToItsOldStoreOrToAnotherCopyOfIt` and the three after it.
