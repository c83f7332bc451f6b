# A late declared upsert took a newer row

**Found by** a tester of [the fix for deletes by position](a-row-that-flink-deleted-stayed-live.md), with `late/01`. No release had it. Flink wrote version 5 and then version 3 of one key in one checkpoint, through a catalog with `warehouse=upserts` and not in upsert mode. Version 3 was live, and version 5 was never stored.

**Cause.** Flink deletes a repeated key's earlier row by position in every mode. That fix took such a delete for a real one unless an equality delete named the key. But equality deletes are only one of the two ways to declare upserts.

**Fix.** `KeyDeletes` is told of the other, and then treats the older row as a late upsert.

**Cost.** Through such a catalog, an insert, a delete and an older insert in one checkpoint make the same files, so the deleted row stays there, as in 0.6.0. Refusing both would stop every such job at its first late event. A job that deletes needs no such option, since its equality deletes declare its upserts.

**Test.** `StreamingWriteTest.underLatestByADeclaredUpsertThatIsLateTakesNoNewerRowOfItsCommit`. The script was seen to fail without the fix, and the test was not run without it.
