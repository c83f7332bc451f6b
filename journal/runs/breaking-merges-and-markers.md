# Breaking the fixes to merges and markers

A tester who wrote none of them tried the fixes to `latest_by`, units, deletes by position, updates beside deletions, give-ups, INT96 and markers. All ran on four overloaded cores, with folders as stores.

## Found

| What happened | State |
| --- | --- |
| [A late declared upsert took a newer row](../bugs/a-late-declared-upsert-took-a-newer-row.md). | Fixed |
| [Both copies of merged markers shared a store](../bugs/both-copies-of-merged-markers-shared-a-store.md). | Fixed, but not for request ids |
| [Flink could not read a compacted table](../bugs/flink-could-not-read-a-compacted-table.md). | Fixed |
| [A waiting update blamed the sequencer](../bugs/a-waiting-update-blamed-the-sequencer.md). | Fixed |
| [A row that Flink deleted can stay, and a late update can stop its job](../bugs/flinks-files-hide-its-deletes.md). | Open |

## Held

- `damage/01`, `damage/03` and `suspects/12` passed, also with `--control`.
- After lost request ids or markers were given up, the sound markers outlived a cleanup, a purge and a crash.
- With the only worker stopped, an update of a row that a deletion matched waited, also after a crash, and updates of other rows committed.
- On tables of 0.6.0, deletes in the table's unit committed and those in another were refused. A table with nanoseconds in an INT96 `latest_by` could still be updated, compacted, exported and imported.
- Times from the years 1 to 9999 came through a compaction into INT96 unchanged, for scans, lookups, PyIceberg, Spark and an export.

## Recorded loads

| Run | Commits | Result |
| --- | --- | --- |
| Nine faults, with stalls of the store | 1,993 | No wrong row. One restart was slow, since the tester had caused a rebuild. |
| Ten faults, with a server and a worker of 0.6.0 | 2,227 | Updates carried rows past six deletions. The five that the checker printed were under a sequencer of 0.6.0. One pause of commits took 4.5 s. |
| Ten faults, with a kill of all nodes | 1,671 | No wrong row. One pause took 5.9 s, and two reads got 503 for lack of memory after the faults. |

In each run the checker also objected to the timeline's `ignored`. A late upsert of Flink counts twice there, which [is known](../bugs/an-upserts-delete-counted-as-ignored.md).

## As second reader

These verdicts are by reading, and the mutations were not run.

| Change | Verdict |
| --- | --- |
| `TableModel` checks that no update takes values from a row that a deletion has matched. | Stricter. No check was removed. |
| `Oracle` passes over the commit `gave-up-deletes-…`. | As strict. The commit must have no parts, and the model keeps its rows. |
| A new story shows the mutation `update-lock`. | As strict. The patch is the same, and the story asserts both the order and the row. |
| `damage/02` is copied into the project. | Only the mark that it is fixed differs. |

## Leads

- By reading, `FindOutranked` passes over all markers if one run is lost, so a give-up of deletes can revive a row that a sound marker keeps out.
- By reading, `TwinRepair` copies a run of markers through the heap, and the largest has 1.6 GB.
- Not run: Trino, MinIO, a give-up of deletes on real processes, and a Flink job with several checkpoints.
