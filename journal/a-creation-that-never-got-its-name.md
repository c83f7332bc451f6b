# A creation that never got its name kept its rows

**Found by** an outside test of the operator's tools.

**How it showed.** A server was killed between the commit of a `CREATE TABLE AS` and its naming. A day later its rows were still stored, and no purge named them.

**Cause.** `StagedTables` forgot every creation that had a log, and a table with no name has nobody to drop it.

**Fix.** The entry stays, so purges name the folder. After the day, a server drops the table once another live table has the name. That proves that the creation's claim of the name can no longer succeed.

**Still open** (`known-bugs/operator/64`). While the name is free, a stalled server may still claim it and acknowledge the commit, and a drop could then take acknowledged rows. Shutting it out needs a false entry in the catalog, which risks more than the rows cost.

**Cost.** Each server reads the log of such a table every five minutes.

**Test.** `StagedTablesTest.aLaterTableIsStillToldOfACommitThatNeverGotItsName`, `EarlierTablesTest`, and `known-bugs/operator/64 --rerun` by hand.
