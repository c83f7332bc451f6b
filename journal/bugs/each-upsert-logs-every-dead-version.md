# Each upsert logs every dead version of its key again

**Open. Found by** [a run of twenty minutes](../runs/a-fast-source-for-twenty-minutes.md), in which merges of the delete log grew to 3 GB a minute. The cause below is by reading. No fix was built, and the run was not repeated.

**Cause.** It is not that settled deletes go unfolded: a review folds them, and the next one drops them. But a source that never compacts keeps every version of a key in the index, and `IndexSearch` logs a delete for each hit.
`HotKeys` spares the old versions of at most 262,144 keys on a worker, and that run wrote 20 million in turn. So the k-th write of a key logs k deletes. At 7.2 million writes a minute that is about seven for each write by minute 17, and it goes on rising.
`MergeDeletes` keeps them until the next fold, since it goes by their instants, and they make every file worth folding at every review.

| Option | Outlook |
| --- | --- |
| A larger `HotKeys` | At 48 bytes a key it only moves the limit. |
| Log only a key's newest earlier version | Unsafe. A hit is only a hash, and a source's delete may spare a version by its scope. |
| Drop, in `SettleRange`, hits that the file's vector already has | The log would then grow with the writes alone. The task needs the vectors' references, which takes a field of level 7, and a worker must read them again after each fold. A repair that revives rows needs a mutation. |
| Drop folded rows from the index when its runs are merged | It bounds the probes too, but reads of earlier instants still need those entries until the horizon has passed them. |

The third is the one to build first.
