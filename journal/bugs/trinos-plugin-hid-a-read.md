# Trino's plugin hid a read

**Found by** an outside test of Trino with our plugin on our catalog.

**How it showed.** An `INSERT ... WHERE NOT EXISTS` replaced a row that was committed during it, while another query opened the table.

**The cause.** An index gave the rows, so Iceberg reported no scan. We had relied on [Trino's first attempt](an-unreported-scan-let-an-insert-replace-a-row.md) to show what it read. But it loads the table twice, scans the first snapshot and builds on the second.

**The fix.** Once a statement has begun to write a table, the plugin plans a scan of no rows for each snapshot of it that an index may serve. The catalog hears of that as of any other. If the report is lost too, the case is still open, as it is for stock Trino.

The first version scanned just before the write began. It passed our test, which only counts reports, and failed the outside one: the write's load then got a mark above that scan.

**The cost.** Such a statement reads one more manifest list.

**The test** is `TrinoTest.aStatementReportsWhatAnIndexGaveItOfTheTableThatItWrites`.
