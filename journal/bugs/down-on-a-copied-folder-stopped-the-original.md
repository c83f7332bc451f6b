# `cluster down` on a copied folder stopped the original

**Found by** an outside test of backups.

**Cause.** A copy's `cluster.json` names the original's processes and URLs. So `up` refused the copy, `down` stopped the original, and any command with `--dir COPY`, such as a drop, went to the original's servers.

**Fix.** A folder is a copy if the one that its nodes name still has a `cluster.json` and is another folder (`CopiedFolder`). `up` starts it, and other commands refuse it until then. A moved or linked folder works as before.

**Cost.** None. **Test.** `LocalClusterTest.aCopyOfItsFolderIsAnotherCluster`.
