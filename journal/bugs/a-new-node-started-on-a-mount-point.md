# A new node started a cluster on a mount point

**Found by** a test of the fix in [an unmounted folder took commits](an-unmounted-folder-took-commits.md). A node with an empty `--dir` started while the store's disk was away, and acknowledged rows that the next mount hid.

**Cause.** An empty mount point is exactly what `mkdir` gives for a first start. Only the operator knows which one it is.

| Option | Verdict |
| --- | --- |
| Compare `/etc/fstab` with what is mounted | Release 0.4.0 did. It misses every disk that `fstab` does not list, such as a container's volume. Removed, with its 50 lines. |
| A note beside the store or in the user's home | It also refuses everybody who deletes a store to start afresh, and a new container has neither. |
| A flag of `node` | It stays in the service's definition, and then guards nothing. |
| `init` writes the main store's claim | It needs no new object. But whoever marks a log store's folder too would have it refused as another cluster's. |
| **`init` writes a mark of its own** | Chosen. The first node still records the layout. |

The mark is demanded where the layout is first written, and not in the node, so a Java writer that opens a bare address starts no cluster either.

`cluster up` marks a store that its `cluster.json` does not name yet. One that it has run on before is not marked again, since its disk may be away.

**The note in `--dir` stays.** A folder that was marked and used before its disk was first mounted shows that other cluster whenever the disk is away. A mark cannot tell them apart.

**Cost.** One more step before a first start in a folder. Further stores need no mark, so a first start with one of those unmounted claims its mount point. The node then stops working when the disk is mounted, and says so.

**Tests.** `UnmountedFolderTest` and `LocalClusterTest`. No real disk was unmounted. `noClusterStartsOnAMountPoint` replaced the test of `fstab`.
