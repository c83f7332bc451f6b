# An output that was not there was recorded

**Found by** three outside tests: one answered a multipart completion with an empty 200, and two let a worker of another cluster reach a server.

**How it showed.** Compaction succeeded, scans gave `damaged`, and cleanup then deleted the only copy of the rows.

**Cause.** The sequencer recorded whatever a worker reported, and cleanup trusted that record.

**Fix.** `WholeObjects` is the one look: the object is in this node's store, and is as long as its slices say.

- Every task that writes is a `WritingTask`, and `OutputCheck` looks for its outputs when the report arrives. That needs nothing of the worker, so it covers those of 0.3.0.
- The same look guards checkpoints before the log is trimmed, the keys that the sequencer stores for a commit's files, the shards in a merge's receipt, and the files and vectors that another server has inspected for an Iceberg commit. Writers' parts were already read by the sequencer.
- Before the horizon passes a compaction, `Replacements` looks for its output again. That covers what a sequencer of 0.3.0 recorded, and an output that was lost later.
- The sequencer now deletes garbage itself. A worker with another store would have deleted there what is garbage only here.

**What I first meant to do.** A check of each record before the lock is even more plainly one place. But it cannot tell whose output is missing, so the same worker would get the task again for ever.
As a failed report, the task goes to another worker, and the first is set aside.

**Cost.** One HEAD for each object that a task writes, before the next step of its job: about three more round trips in a round of settling. One for each file of an Iceberg commit and for each file's keys, side by side, and one for each compaction when it expires.
Commits of parts cost nothing more. A table whose compacted file is lost keeps all its later history until the file is restored or given up.

**Not covered at first.** An object of the right length with wrong bytes. See [the later fix](a-rotten-output-lost-its-inputs.md).

**Test.** `LostOutputTest`, `WritingTaskTest`, the simulation's `LOST_WRITES` worker and the mutation `output-seen`.
