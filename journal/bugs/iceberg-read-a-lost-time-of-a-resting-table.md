# Iceberg clients read a lost time of a resting table

**Found by** a tester (`terms/06`).

**How it showed.** The store went back to a copy in which a table rested. PyIceberg's read as of a time in the lost stretch gave the copy's rows, until something woke the table.

**The cause.** `LostTime` went by the event that a table records when it wakes. A read by `at_time` wakes it, and a load does not.

**The fix.** A table whose instant is below that of the last start has the span that it will record. Waking it for a load would have cost a takeover for each table that a catalog browser opens.

**The cost.** None.

**The test** is `LostTimeTest`.
