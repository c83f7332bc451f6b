# Trying to break the fixes for stock Iceberg clients, bounds and ranges

Each run had one node on a folder at feature level 7, with stock Spark, Iceberg Java, PyIceberg and Polars.

## Found

- **Mended:** [false bounds of floats](../bugs/a-client-skipped-by-false-bounds-of-floats.md) hid a row from PyIceberg.
- PyIceberg sends the number in the text filter `d = 777.5` as a string. On a followed table such a filter uses no index and prunes nothing, so false bounds still hide its row, as for any filter with no index. `EqualTo("d", 777.5)` is right.
- With Spark's default table cache, `INSERT ... VALUES` after a `SELECT` is refused once if its key was deleted in between, or if that snapshot has expired. It passes when it is run again. [The decision](../decisions/what-a-statement-has-read.md) has this cost. With the cache off nothing was refused.

## Held

| Tried | Result |
| --- | --- |
| Four threads on one Java catalog object beside a writer, which load, refresh or share a handle and then plan at once | Over 1,000 plans had their own snapshot's count of rows, and none failed. A handle that later loads had overtaken failed with `Invalid partition specId`. |
| Spark's self-join, `INSERT ... SELECT` and insert-only `MERGE` on keyed tables, beside writes and deletes of other keys | None of 24 statements was refused. |
| A rewrite of a table or of a temporary view after a delete, and the same statement again, with the cache on and off | The deleted row never came back. |
| PyIceberg and Polars beside a writer | No wrong count. Polars fails after a refresh, as the manual says. Every PyIceberg append lost its race with that writer, so no read after an append was tried. |
| False bounds in later row groups, of text, a struct's field and timestamps, on an imported and a followed table | Queries were right. Plans were right too, except on the followed table where no index serves the filter, which is a known issue. |
| A search of the connectors, the status page, the benchmarks, `history-check/` and the clients for a null end of a range | None sends one. This was by reading. |

## As second reader

| Change | Verdict |
| --- | --- |
| The ports `iceberg/87` and `88` | As strict, with the originals' verdicts. Both fail, and pass with `--control`. The plain table gave the same wrong rows in each, and the right ones in each control, so the journal's claim holds. |
| The mutations `append-rivals` and `deletion-nulls` | Only a name has changed. `append-late-delete` is new. They were read, not run. |
| The cookie in `AppendedKeysTest` | As strict. It has the table's id as a real one would, and no assertion has changed. |
| `Oracle.isStatisticsOfItsFiles` and the simulation's `Planner` | As strict. A confirmation must name only files of the table, as a block of bounds must. |
| Tests that send `unbounded` in place of a null end | As strict, with the same expected rows. |

## Not tried

Trino, Flink, a cluster with 0.6.0 in it, requests for several indexes, and the race in `FlinkTest`.

One lead is by reading. A refusal makes `SessionReads` take every scan of an earlier snapshot for time travel. So a statement that is pinned to its old snapshot and run again could bring a deleted row back. The Spark that we test with read the new snapshot in each such case.
