# Trying to break the fixes of wrong answers

A tester who had written none of these fixes ran them on real processes.

## Found

| What | State |
| --- | --- |
| [An alteration or an unrelated refusal let Spark's cache bring a deleted row back](../bugs/an-alteration-ended-the-doubt-of-sparks-cache.md). | Fixed, `iceberg/85` |
| So does a refused statement that is run again with no `REFRESH TABLE`. | Open, and now in the known issues |
| [Delta's `REPLACE WHERE` believes false bounds](../bugs/deltas-replace-where-believes-false-bounds.md). | Fixed, `iceberg/86` |
| Flink's new refusal advised upsert mode. By reading, a restored job sends the same files, and would be refused again. | It now names only `warehouse=upserts`. No job was restored to show it. |

## What held

| Subject | Tried |
| --- | --- |
| The prefix `unnamed` | Trino listed, read, inserted, created and dropped, with its headers and with none. PyIceberg and Polars ran under three warehouses, with names and cookies, with no names, and with neither. |
| Spark's scans as reads | In four catalogs, a query and an `INSERT` of a key that was deleted in between, beside upserts, deletes, compactions and cleanups. All 12 were refused once and then passed, before this fix and after it. |
| Delta's changes | Six forms of `DELETE`, `UPDATE` and `MERGE` under false bounds, with deletion vectors and without. Beside appends to another partition each command committed, under true and false bounds. With no partition in its condition a change conflicts with appends, as a `DELETE` also did on a table that was not followed. |
| Exports | Whole ones in a folder and on SeaweedFS were imported. A killed one was refused by its root, by `data/` and by a shell's pattern. |
| `--accept-missing-in` | A sibling, two similar names and a place that is not allowed accepted nothing. The folder that was gone accepted its file. |
| SeaweedFS | Two imports of over 1,000 files among hidden folders, deleted files and odd names were exact, with versioning and without. |
| Followed reads | Lagging and fresh counts through new indexes, a cleanup, a new column and a failover, at levels 6 and 7, and beside a sequencer of 0.6.0. `following/97` and `following/99` passed. |
| Flink under `latest_by` | Eight sequences of changes under two warehouses had the outcomes that the manual gives. |

Two costs are as the manual says, and are real. A PyIceberg that has lost its name is refused a scan with no snapshot after its own append, or always if it has lost its cookies too, and 0.6.0 served both. With `warehouse=upserts`, the changes of `late/90` still leave the deleted version live.

## Not tried

- DuckDB, since the tools lack its Iceberg extension and conda-forge had no `duckdb-extension-iceberg`.
- An upsert of more keys than the sequencer holds, after a query and beside other writers. By reading, the query now makes it a checked append, which could be refused on each run until it has `writers`.

## Second reading

- **`late/90` was weaker than `suspects/07`.** A refusal is a fair outcome, since the two histories make the same files. But it passed for any refusal with the right words, and never read the table. The kit now gives a refusal only if the stored row is as it was.
- **`FlinkTest.aKilledJobRestores…` is as strict.** The kill comes at the same row and rate. The restored job still has about eight seconds of input, and the sorted comparison catches lost and repeated rows alike. It passed in 125 s on three busy cores.
