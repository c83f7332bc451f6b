# A statement with declared upserts brought a deleted row back

**Found by** a tester (`sql/10`), after [the journal had admitted it](../decisions/declared-upserts.md#what-the-deleted-guards-held).

**How it showed.** Spark's `INSERT ... SELECT` from the same table committed a row whose delete had been acknowledged while it ran.

**The cause.** A declared upsert was checked against nothing, and another append only against live keys.

**The fix, and its cost,** are in [the decision](../decisions/what-a-statement-has-read.md).

**The tests** are `ReadThenAppendTest.aStatementBringsBackNoRowThatWasDeletedAfterItsRead`, its two neighbours, and `UnwrittenKeysTest` with the mutation `append-late-delete`.
