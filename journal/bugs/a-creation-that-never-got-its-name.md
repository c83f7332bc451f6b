# A creation that never got its name kept its rows

**Found by** an outside test of the operator's tools.

**How it showed.** A server was killed between the commit of a `CREATE TABLE AS` and its naming. A day later its rows were still stored, and no purge named them.

**Cause.** `StagedTables` forgot every creation that had a log, and a table with no name has nobody to drop it.

**First fix.** The entry stayed, so purges named the folder, and after the day a server dropped the table once another live table had the name. While the name was free the rows stayed for good, because a stalled server
might still claim the name and acknowledge the commit.

**Fix.** After the day, a server fills the name's next generation with a table that is born dropped, and only then drops the unnamed one. The one conditional put decides between the two servers.
We had feared that false entry. It costs little: the name's next drop is challenged, and a creation that began in the same moment gets `exists` once. A mark that the creator checks after its claim was no option, since others can commit as soon as the name is claimed.
Imports get an entry too, because the log of one that was killed holds the values of its paths.

**Cost.** One more put for each import.

**Test.** `StagedTablesTest.aLaterTableIsStillToldOfACommitThatNeverGotItsName` and `EarlierTablesTest`.
