# Breaking the fixes of the clients and of memory

A tester who wrote none of them tried 2d1bd0c53, c24071468, 637725964, ecc611681 and b27ecb001 on real nodes, Spark and Trino. The machine was overloaded, so no time was judged.

## Found

- [A restored file lost its deletes](../bugs/a-restored-file-lost-its-deletes.md), so Spark's copy-on-write changes brought a deleted row back. It is mended.
- [Python refused a column of no times](../bugs/python-refused-a-column-of-no-times.md), and a dict's `values()` for a list. Both are mended.

Python now also refuses two ordinary things that 0.6.0 took. Both follow from the new rules, and both stay.

- A `list<timestamptz>` that `to_pandas()` has made cannot be written back, since NumPy's arrays have lost the zone. The Arrow table can.
- In a table with a key, dicts with different fields are refused even if they would wipe nothing. Sending the omissions would admit them.

## What held

| Subject | What was tried |
| --- | --- |
| Python | About 150 columns and frames went through 0.6.0's client and the new one, and some were read and written back. None that both took was stored differently. Streams, and DuckDB results over them, kept their rows through `create_table` and `write`, or were refused. |
| Spark's reads | About 50 queries agreed with stock Spark, through added and dropped partition fields, renamed and widened columns, time travel and a tag. Their bounds were true. |
| Spark's changes | Nine statements in each of both modes left the same rows and kinds of snapshot as on a twin table with stock Spark. Deletes by metadata stayed so. |
| Trino | With a coordinator and a worker, reads by rows and by `FoundSplit`, joins of a bucketed table, `DELETE`, `UPDATE` and `MERGE` agreed with the stock connector. Bounds were true here too. |
| Older scripts | `api/01`, `02`, `06`, `07`, `09`, `10`, `13`, `14`, `clients/10`, `13`, `14`, `core/07` and `index/02` passed, each once and without `--control`. |
| One node of 512 MiB | It took updates of 300,000 rows, rows of 1 MiB and a ranked commit of a million, before and after 45 s of mixed updates and top-ten queries. A second run added abandoned streams. Nothing hung or was refused for memory. 0.6.0 timed out on one of those updates. |
| Slow clients | A top-three query of 60,000 matches was answered beside 13 paused scans, and beside 8 slow ones, as on 0.6.0. |

No metric shows the accounts, so a leaked claim would only have shown as a later refusal.

## Leads, by reading only

- A patient `ReadRoom` that holds nothing gives nothing back when it closes. If its first claim is granted just as its wait is interrupted or times out, that claim stays.
- Iceberg matches equality deletes to a file by the file's bounds. If those are false for a deleted column, an engine that reads the file itself may give a deleted row, as its ordinary scan does.
- Flink, Delta, forked Python workers and a cluster of mixed releases were not run.

## As second reader

- The clients' commits changed no judge, fault test or script. `FlinkLookupTest` keeps its three rows and adds three, and `SqlIndexesTest` and Python's tests only gained cases. They are as strict.
- docs/engines.md promises less than the ruling that no bound removes what an index has found. Bounds of other columns still count where an engine reads the files, and Delta's changes believe their log (`iceberg/97`). The page says both, but that part of the ruling is open.
- `HeapTest`'s turn is as strict. The successor of `HeapRoomTest` was weaker, since it had no real heap, so `SmallHeapTest` brings that back. It asks for a smaller cache where the old one asked for an empty one, since caches now shrink in proportion to claims.
