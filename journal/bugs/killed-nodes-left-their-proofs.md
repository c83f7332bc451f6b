# Killed nodes left objects in `probe/peers/`

- **Found by** a review of what stays on a store.
- **Cause:** only the node that wrote a proof removed it.
- **Fix:** each server lists the folder, and removes what it also saw at least 30 s before. No clock of another machine is involved.
- **Cost:** one listing for each server every five minutes, or every 30 s while the folder has objects.
- **Test:** `StaleProofsTest`, which tests the new class and so could not run without it.
