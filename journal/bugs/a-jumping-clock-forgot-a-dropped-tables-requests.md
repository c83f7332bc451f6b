# A jumping clock forgot a dropped table's requests

**Found by** an outside test of the manual's caveats (`caveats/43`).

**How it showed.** After 35 jumps of the clock by 25 hours, a late commit of a dropped table replaced a row in the next table of its name.

**The cause.** The ids were kept for 15 visits and until a time, and the wall clock decided both. The last visit also deleted every list with an earlier time, which after a jump includes those of later tables.

**The fix.** They age by running time, as kept rows do (`KeptTimes`), and a table deletes only its own.

**The cost.** Each visit of such a table takes two more listings, a put and a delete. Time between two visits by different processes does not count, so the ids may stay longer.

**The test** is `EarlierTablesTest.requestIdsHoldWhateverTheClockSaysUntilTheLastVisitForgetsThem`.
