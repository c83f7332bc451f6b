# Repairing a large run, and resuming its merge

## One damaged shard

A damaged run was discarded, and its files became debt that every lookup scans. Since a backfill is one run, that would be the whole table, for one
block among 7,000 shards. The options were weighed by reasoning, and the last was built.

| Option | Why not |
| --- | --- |
| Keep the range as debt, and scan for lookups inside it | Each such lookup reads the whole table. A clear error is better. |
| Store parity shards | Repair would read no data, but every build and merge would pay, for an event that S3 makes very rare. |
| **Note the shard, and make its key range again** | Chosen. Reads need no new rule: those that touch bad bytes fail as before. |

Any file may have keys in the range, so a repair reads the indexed columns of all of them. For 16.8 million UUIDs that took 1.1 core-seconds, one request
a file and 331 MB, which is 2,000 core-seconds and 590 GB at 30 billion rows. So it first looks for other missing shards, and repairs all in that pass.
Settling through a damaged record-key index waits meanwhile, which is why repair goes ahead of other long work.

Three things were less simple than they looked.

- A shard's recorded bounds are shortened keys, and can reach into its neighbours. So the whole recorded range is made again, and neighbours are cut back.
- The sorters number rows consecutively, and a patch needs the run's own ordinals. It has few entries, so it sorts plain objects.
- The patch lacks the entries of expired files. A Bloom filter of it, cached under the old run's id, would have hidden rows from a reader on an older state. So the run gets a new id.

## Resuming a merge

A merge held its finished ranges in the sequencer's memory, under a pin that a fence ends. It now records its inputs and cuts, and then each range, as a backfill does.
The files to leave out are fixed at the start: one that expired between two sequencers would shift the ordinals of later ranges. The merge is its own pin,
and its inputs stay in the state, so cleanup no longer waits for it. Merges of up to four tasks keep the single record.

Still open: each task names the stretches of dropped files, which grows with the files once half of an import has been compacted here and there.
