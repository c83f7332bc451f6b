# A new node started a cluster on a mount point

**Found by** a test of the fix in [an unmounted folder took commits](an-unmounted-folder-took-commits.md).

**Cause.** A node with an empty `--dir` has no note of its store, and an empty mount point looks like the place for a new cluster.

**Fix, in part.** Before it sets up a cluster in a folder, a node compares `/etc/fstab` with what is mounted. If the folder belongs on a disk that is not there, it waits. A folder that has a cluster is not checked.

**What remains** (`known-bugs/operator/41`). A disk that `fstab` does not list leaves an empty folder and no other sign. That is exactly what `mkdir` gives for a first start, which must work.

| Option | Why not |
| --- | --- |
| A note beside the store or in the user's home | It also refuses everybody who deletes a store to start afresh, and a new container has neither. |
| A command or flag that sets a cluster up | Every first start that works in 0.3.0 would fail. |

**Cost.** Two small reads at a cluster's first start. A stale line in `fstab` must be removed before a cluster can start below it, which the message says.

**Test.** `UnmountedFolderTest.noClusterStartsWhereTheSystemExpectsADisk`, with tables of its own. No real disk was unmounted.
