# Polars, and Iceberg Java, read newer rows through an old handle

**Found by** outside tests (`caveats/08`, `caveats/16`), and for Java by reading its `RESTTableScan`.

**How it showed.** Through an older PyIceberg handle, Polars read the newest snapshot that the catalog object had loaded. After a drop and a creation it showed the next table's `weight` as `price`. PyIceberg itself did so on a followed table if it could not read our store, or if its cookies were lost. A Java `Table` always read the latest snapshot, even of the next table.

**The cause.** These requests for a plan name no snapshot. [The earlier guard](a-planned-scan-was-newer-than-its-handle.md) rests on a name mapping, which only PyIceberg's own reader uses.

**The options.**

| Option | Result |
| --- | --- |
| Refuse each such plan once the session has loaded two states | Right, but `refresh()` and a scan then fail in PyIceberg too. Kept only where the client cannot read our store, or does not name itself. |
| Tell the client to plan for itself from then on | PyIceberg 0.11 decides that once, by its catalog's configuration. Java goes by each load, but the old handle has had its load, and Spark would lose its indexes. `warehouse=plain` does it for those who choose it. |
| Something that only an old handle fails on | Polars takes just the schemas and specs from a handle, and [a spec breaks its filters](faults-of-clients-that-no-request-shows.md). It works for Java. |
| Make Polars leave the reading to PyIceberg | It then loses a branch of some queries, in silence. |
| Stop Polars through every handle of such a session | Chosen. |

**The fix** is in `OldHandles`. The file of no rows that stops PyIceberg's old handles gets a delete file, whose `pos` is a struct. PyIceberg finds no rows in it. Polars fails on the type, and prints it, so the struct's field is named as the advice.

We tried five such stops against seven queries of Polars 1.44. Glob characters in a path stopped none. A delete file for two paths gave a panic with no advice. A path with a `#` worked, but rests on how one of PyIceberg's file systems parses it.
With one stop at the start, `tail(1)` passed, so each page has it at both ends. A count with `fast_deletion_count` opened nothing, so the delete file claims a negative number of rows, on which that fails.

Java now gets the cookie of its loaded snapshot too, from feature level 6, since a load from an older server would leave it behind. If its session has loaded two tables of the name, a plan has a file under a spec that only the present table's handles have.
The cookies show an earlier table, so the request to the store for a forerunner is gone, and so is the check of a plan's column names.

**An empty handle can be told apart.** The outside script `iceberg/08` failed on the first version: it creates a table, has it written, refreshes and reads. An empty handle has no files to filter, so it can have the spec that breaks filters. If all older handles are empty, the stop has that spec and no delete file, and only they fail, with an `IndexError`. A count selects no column, and so still gets the other stop.

**The cost.** After any other refresh that brought other rows, Polars needs `snapshot_id` or a new catalog object. A Java program must refresh to see other writers' commits, as without plans.

**What stays.** Of two Java handles of one table, the older reads the newer's snapshot. A spec for each write would stop it, but by our reading also a self-join of a busy table in a Spark that names no snapshot. We did not build that, [until later](an-older-java-table-read-newer-rows.md).

**The tests** are in `test_read.py`, `test_followed.py` and `JavaReadTest.aHandleStaysAtItsSnapshotAndNeverReadsTheNextTableOfItsName`.
