# An unmounted folder took commits

**Found by** an outside test that unmounted a folder store's disk under a running node.

**How it showed.** The node made the store's folders again on the mount point and acknowledged 20 commits there. With the disk back, 5 rows of 25 were left.

**Cause.** A write made every missing parent, and a read took a missing file for "absent". The store's claim was checked only at the start.

**Fix.** `FolderPresence` remembers the bytes of `layout/claim`, and looks for them before and after every call. A device and inode would not do, since a disk can come back with another
device number. The claim's mere presence would not either, since another process can start a cluster on the mount point.

Four siblings were at the start of a process:

- A client's `Stores.open` set up a new cluster on the mount point. The layout that a server hands out now only joins.
- A further folder with no claim was `damaged`, so the node exited. It now waits, and starts without an upload store.
- An upload made its folders before the claim of an unchecked upload store was read. The new test found this.
- A node that restarts cannot tell an empty main folder from a new one. It now notes its store in `--dir` (`KnownFolder`), and waits if that store is gone.

**What cannot be known.** A node with no `--dir`, an empty one, or one on the same disk still starts a new cluster on a writable mount point. Nodes that know the real store do not join it.

**Cost.** Two more `stat` calls for each call to a folder store. Whoever empties a folder to start again must also delete `known-store` in each `--dir`, which the message says.

**Test.** `UnmountedFolderTest`. `ClusterStoreTest` now expects `unavailable` for an emptied further folder.
