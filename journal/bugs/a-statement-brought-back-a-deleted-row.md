# A statement brought back a row that was deleted while it ran

**After 0.6.0** [the guard is back](a-rewriting-statement-revived-a-deleted-row.md).

**In 0.6.0** that statement is refused for the rows that it would replace, and `DeletesSince` is gone. A declared upsert is a later write of its keys, and so does bring a deleted one back. See [the decision](../decisions/declared-upserts.md).

**Found by** an outside test of clients, with stock Trino.

**How it showed.** `INSERT INTO t SELECT id, upper(status) FROM t` succeeded though one of its keys had been deleted since its read, and the row was back.

**The cause.** `WritesSince` compared the statement's keys only with those of added files.

**The fix.** It also compares them with `DeletesSince`. Those come from the tail while it has the commits. A settled commit has lost its keys, and a deletion by condition never had any, so for those it fetches the keys of the rows that died since the read. The first try missed the files that a deletion removes whole. Refusing the statement after any deletion would have been simpler, but would fail every `MERGE` beside a stream of changes.

**The cost.** Nothing while the commits since the read are in the tail and delete nothing. Once some have been settled, the commit reads the new runs of the delete log, and the keys of all rows that died in them, replaced ones too. It does so twice, since it counts them first. That was not timed. A limit of 8 million such rows was taken out again, since it failed a `MERGE` of one key beside a large deletion of others.

**The test** is `ReadThenAppendTest.aStatementBringsBackNoRowThatWasDeletedAfterItsRead`.
