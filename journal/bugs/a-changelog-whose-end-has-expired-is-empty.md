# Spark's changelog is empty if it has no start and its end has expired

**Open**, as a fault of the client. **Found by** a tester (`sql/09`, now `known-bugs/iceberg/88`).

**A plain Iceberg table has it too.** The script makes the same commits to one, and expires them. Both gave no row, and before the expiry both gave the row 1.

**No request shows it.** Spark asks for the table `changes`, and perhaps loads the table. The window is in neither request, and an empty changelog opens no file.

**The tester's fix would only move it.** `javap` of `SparkChangelogScanBuilder` shows two walks from the current snapshot, to the first ancestor that is as old as the end and to the first that is older than the start. The changelog is empty if neither exists, or if they are the same.

| The expired time has | A window in it with no start | One with a start |
| --- | --- | --- |
| No barrier, as now | Empty | Fails |
| A barrier at the table's creation | Fails | Empty |

So the script would pass, and a job that catches up window by window after an outage would silently get nothing, where it now fails. Only a barrier for each expired commit serves both, and their times have gone with them.

Refusing every changelog of a table that has ever expired a commit would end it, and with it every right changelog of such a table.
