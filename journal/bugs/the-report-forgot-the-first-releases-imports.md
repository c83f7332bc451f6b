# The report forgot the first release's imports

**Found by** an outside test of upgrades (operator/04).

**How it showed.** `unerased --imported` found nothing, while originals that 0.1.0 had compacted held an erased row.

**Cause.** That release kept no list, and the ledger has only digests of the names.

**Fix.** The names cannot be had, so the report says that its list is incomplete. It does so if the ledger has more files than the state and the lists account for, and the table shows 0.1.0's mark of settling or its default periods.

No header says which release made a table. One that 0.1.0 never settled, and whose owner chose another period of erasure, is missed. A later one whose owner chose exactly 10 days can get the note for no reason.

**Cost.** Such a table's report always has this entry.

**Test.** `UnlistedImportsTest`.
