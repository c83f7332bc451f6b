# Copies of the key index that outlive a restart

Settling probes the record-key index from copies on the workers' disks. They were files with no name, which died with the process. At 30 billion rows a rolling restart
would read all 195 GB again, and settling would lag meanwhile: a first copy took [140 s](faults-at-full-size.md).

## Keeping the files is a third of it

I expected to name the files and be done. Reading `RangeOwners` showed three more ways to lose them. The sizes are arithmetic.

| Cause | Cost of one rolling restart of 25 workers | Now |
| --- | --- | --- |
| Files end with the process | 195 GB | They lie in `key-index/` of `--dir` |
| Ranges went by a name with a new suffix for each start | Every keeper gets another range: 195 GB | They go by the node's name |
| While a keeper is away, its range's next worker copies it within one round | 195 GB more | For a minute after SIGTERM the range is only lent, and is read from the store |
| At 23 workers there were 16 ranges, and at 24 there were 32 | 195 GB at each crossing | The number falls only by two steps at once |

A lent range costs about 2,000 small reads a second at the customer's ingest, for as long as the restart takes. Waiting for the keeper would cost none, but a spot machine gets SIGTERM too and never comes back.
A killed worker's range is not lent, nor any while over a quarter of the workers have stopped. `RangeAssignmentTest` restarts 25 workers in turn, and no range changes its keeper.

## Before use

A task names its shards from the table's state, with the checksum of each directory, and the directory has a checksum for each block. An inherited copy is read once and checked against those, when a round first probes it.
So the file needs no fsync and no checksum of its own, and one of another store, or from before a restore, is never used. The price is one pass over the worker's share of the disk. The mutation is `inherited-copy`.

## Erasure

A copy holds hashes of keys, also of erased ones.

| Option | Verdict |
| --- | --- |
| The worker reads the log at its start | Workers follow no log |
| A number of purges in each table's state, and in each copy | A new record, and a worker that gets no task of that table never hears of it |
| **A copy goes when its shard has left the store** | Taken. Cleanup deletes a shard by the log, so this covers purges, merges, dropped indexes and dropped tables alike. |

A worker asks the store about all its shards when it starts (`missed-purge`), and each minute about those that no task has named for a minute. That is about 40 requests for a share of 8 GB, and none while all are in use.
A purge ends by having every worker ask at once, at feature level 6. It does not fail for a worker that is away. `KeyIndexCopiesTest` has both cases, with real nodes.

## How many keepers

There were 32 for 30 billion rows on any cluster of 24 or more. A cluster now has up to one for each four workers, down to ranges of 1.7 GB: 64 at 200 workers and 128 at 1,000. A lost keeper then costs a quarter as much.
One for each worker would cost a task and a put for each, every two seconds. None of this was timed.

## A mistake

The first version asked for a stretch's place in the store before it knew that the shard was held in memory. A writer's unsorted shard has no such place, so settling failed for ever. The test with real nodes found it, and those of the format did not.
