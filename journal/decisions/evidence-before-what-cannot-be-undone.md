# Evidence before what cannot be undone

Most losses in 0.3.0 were one mistake: something was believed, and then acted on for good. This lists every place that deletes an object, expires an instant or acknowledges a change, with what it rests on.
It comes from reading each caller of the store's `delete` and each record of the log. An asterisk marks what was added after 0.3.0.

## Deleting

| What | Where | First guard | Second guard |
| --- | --- | --- | --- |
| A compaction's inputs | `Cleanup` | The output was seen before its record* | It is seen again before the inputs expire*, a retention later |
| Replaced vectors, logged deletes, commits' keys | `Cleanup` | The worker's store acknowledged the replacement | The sequencer saw it whole before its record* |
| Replaced runs | `Cleanup` | The same two | Runs can be made again from the data |
| Any object that a state does not name | `Garbage`, `Cleanup.sweep` | A durable state of a confirmed sequencer lacks it, and earlier jobs have ended | Its pin has ended or its upload is used up, so no later record can name it. The node that decided deletes it, in its own store* |
| Uploads that were never committed | `Garbage` | A record has made their commit impossible | That record needs both ages, as below*. No row of them was acknowledged |
| Iceberg clients' abandoned files | `AbandonedFiles` | A whole period on a monotonic clock | A record voids them under the lock, unless they have been committed |
| A client's delete files, and Hadoop's checksums of a used file* | `Append`, `AbandonedFiles` | The commit that holds their keys has used them up | No state names them |
| The files of a staged creation* | `StagedTables` | A day on monotonic clocks, with no name, log, witness or object of that table | The first slot of its log is won for a dropped table, so no commit can follow |
| A running build's scratch* | `BuildScratch` | It was listed before the build's jobs were halted, and a later confirmed state lacks it | No merge is left that could take up a receipt. Pieces can be sorted again |
| The sidecars of commits that an unreadable file holds* | `HeldKeys` | Their keys were copied and read back | A record names the copies, and the sweep waits for earlier jobs |
| Manifests and delete files with an expired file's path* | `StaleManifests` | They name a file outside the store that a state lacks, which was confirmed after their listing | Only tables with columns in paths are looked at |
| A list of released files* | `ReleasedFiles` | Its successor was read back | The successor still finds each file, by a digest |
| Unfinished writes* | `UnfinishedWrites` | Their object would be garbage or trimmed, or they are older than any request | Nothing acknowledged is among them. A writer that still runs gets an error |
| A client's manifests | `TableCommitter` | Its commit is durable | No state names them |
| Iceberg metadata, statistics and copies of rows | `Garbage`, `PlanObjects` | Their instant has expired, or both clocks* call a copy old | They can be made again |
| Log slots and older checkpoints | `TableLog.trimThrough` | The store acknowledged a later checkpoint | That checkpoint was seen whole* |
| A dropped table | `DroppedTableObjects` | A durable record of the drop, which has no age | The request named this table's id, or its files are kept for a while* |
| A table that never got its name | `TableMaker` | Its creation failed for certain | No commit to it was acknowledged |
| Old versions in a bucket | `Unerased`, `S3Versions` | Deleted for the whole period by the bucket's clock*, or a purge was asked for | Objects that the table names are spared |
| Files outside the store | | They are never deleted | The store refuses their locations |
| Names, wake entries, servers' addresses, spills, probes, pending files | | They hold no acknowledged data | |

## Expiring

| What | Where | First guard | Second guard |
| --- | --- | --- | --- |
| Instants | `Cleanup` | The stamps | Monotonic ages* |
| Request ids | `Cleanup` | The stamps | Monotonic ages*. A repeat with its old parts is refused anyway |
| Instants, by `clean --retain` | `Clean` | It was asked for, and reaches only what its sender had seen | Lost outputs hold the horizon* |
| A followed table's snapshots | `RemovedFile` | A reader failed on a file that the source has removed | The sequencer finds it replaced, or finds it gone and the lake there* |
| A snapshot that is never followed | `PassingOver` | Workers failed on it repeatedly | The sequencer is not denied that object, or has been for a minute* |
| A file that is given up | `FileRepair` | An operator named it | The server misses it, or a worker has read it and found it changed |
| A reader's pin | `ReadPins` | No renewal on a monotonic clock | A read that has lost it fails, and gives no wrong row |
| An index | `BuildFailures`, `KeyIndexing` | The server's own read, or repeated failures | It can be built again |

## Acknowledging

| What | Evidence |
| --- | --- |
| Any record, and any refusal | The conditional put of its slot won, or the slot holds its bytes, and the boundary has not passed it |
| A commit of parts | The sequencer has read each sidecar, and the footer at the end of each data file |
| An Iceberg commit | The receiving server has read each footer, and the sequencer has seen each file in its own store* |
| A commit or import of files in place | A node has read each footer. Its size and ETag are kept, and the file stays its owner's. The sequencer has seen the keys that it stored for it* |
| A repeat | The ledger of a state that a confirmed sequencer holds* |
| An uploaded part | The store's reply only. It promises nothing until its commit |

## Where one guard is still enough to do harm

- An object of the right length with wrong bytes passes the first look. Cleanup [now reads](../bugs/a-rotten-output-lost-its-inputs.md) a compaction's file back, but no other output.
- Vectors and logged deletes are looked for once. One that the store loses afterwards has no older copy, like any other object that it loses.
- `Garbage.namedBy` alone knows what a state names. The simulation checks it against a list of its own after every deletion.
- A sequencer of 0.3.0 has none of the new guards for as long as it leads.

The changelog of ef6a044d lists what these guards cost, under "What the fixes cost".
