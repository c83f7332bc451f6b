# A backup of a running cluster

## The problem

A backup was `rclone sync` of the store, and its last pass needed every node stopped. A user's trial paid 17 s on a small store. Listing a store of a million objects takes minutes.
A copy of a running store is no state of it: cleanup deletes what a copied checkpoint names, a trim destroys the keys of copied slots, and a witness that is copied late says that slots are lost.

## What is copied

| Option | Verdict |
| --- | --- |
| The log's objects, in an order that is safe | Each rule of the log's protocol would need a twin: fences that a trim overwrites, ballots, witnesses in two stores. Not built. |
| An archive of its own, with a restore command | It could switch all tables at once and keep several states. But it is a second stored format, and a restore would need Tidemark and not only a copy. Not built. |
| A store in the usual layout, whose logs are one checkpoint each | Taken. A resting table already looks almost so, and nodes needed no change to start on it. Slots, their keys and witnesses are never copied. |

Objects are named the same in every store, so the backup joins several stores into one. Its descriptor names no further store, and it has no `nodes/`, owner records or eras. So a copy cannot reach the original, and begins an era by the rule that was there.
The price is that a cluster with several stores comes back with one.

## Two runs at once

A lock needs a lease, and a stalled holder's deletes can land after it. So runs have no lock, and each step is safe at any later time: the highest checkpoint counts, and a run deletes only what it had listed *before* it read its state.
`journal/models/backup.pml` was written first. With two runs it holds in 1,815,216 states. With three it was unfinished after 88 million, with no violation. Each of these breaks it: listing after the state, a checkpoint despite a missing object, deleting before the checkpoint, and deleting later checkpoints.
The model assumes that a name which has left the state never comes back. The simulation checks every checkpoint and delete of a backup in 15% of its seeds, and `backup-whole` is first caught by seed 75.

That order holds within one history. A trial and a restored cluster have the original's claim, and their slots can be lower or equal. So the place is bound to the era too, and after a restore the next backup needs an empty place. That costs a full copy, and keeps the only record of the lost commits.

## The pin

The first idea was to pin each table for its whole copy. A pin stops all of a table's deletes, so 120 TB would have held up cleanup and erasure for days, and taking one wakes each of 5,000 resting tables.
But safety needs no pin: an object that is missing only means that the state is too old. So a run first copies with none, repeats that while each pass halves the last, and pins only for the rest. The pin is a rule of progress, and `backup-pin` shows a run that never ends without it.
An object that the *latest* state still names cannot have been cleaned, so it is lost. If the table can make it again, the backup goes on without it.

## Found on paper

- A list of released files that is newer than the checkpoint says that the table has taken files which it lacks, and an import would skip them. So those lists are read before the state, and copied after its checkpoint.
- A backup lies in an allowed place, so a token for some tables could have imported another table's copies. Such tokens are now refused any path that looks like a table's folder.
- Merges and deletions that outlast a sequencer have objects that only their pins keep, and `NamedObjects` does not list. `Contents` adds them.
- A node that is started on the backup itself would clean it. It refuses.

## Times

One run each, on three cores of a busy machine, with the command's own start of about 0.7 s. MinIO ran on the same cores.

| Store | First | With nothing new |
| --- | ---: | ---: |
| One row, MinIO | 1.1 s | |
| 1.9 GiB in 1,108 objects, folder to folder | 2.4 s. `cp -r` and `sync` took 2.2 s. | 0.8 s |
| 651 MiB in 525 objects, copied by MinIO itself | 4.2 s | 1.0 s |
| 300 more tables with no rows, MinIO | 9.3 s | 5.0 s |

A run with nothing new costs about 20 requests for each table, also for each dropped one. A marker for finished tables would spare that, but a stalled run's late puts would then never be removed.
A run was interrupted after 399 of 651 MiB, and the next copied the other 253 MiB. What a backup does to commit latency has not been measured.
