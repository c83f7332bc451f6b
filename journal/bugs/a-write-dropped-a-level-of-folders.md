# A write dropped a new level of folders

**Found by** an outside test of the command. A table was imported from `store=N/`, and its producer then put `region=…/` above that. `import` refused the new files, but `write` took them, and one region's row replaced the other's.

**Cause.** Only the server knows which levels a table has passed over, and `write` sent it rows and no paths.

**Fix.** If a path has a level with no column beside one that is a column, `write` has the server hold it to the rule of imports. That costs one request, for such paths alone. A server of an earlier release refuses that request, and so the write.
Refusing every such level in the command would have stopped tables that lie under `env=prod/`.

**Test.** `ImportedValuesTest.aWriteIsHeldToTheLevelsOfFoldersThatTheTableKnows`.

**A second test** found that `region=uk` and `region=fr` still merged if no other level was a column. One write of such siblings into a keyed table is now refused too (`aWriteDoesNotMergeTheKeysOfSiblingFolders`).
Two writes of one each are not. They look just like a daily job that upserts from `run=1/` and then from `run=2/`, which must go on working.
The same test found that complete CSV files under `day=D/hour=H/` were now refused. Text files never take values from paths, so the check is for Parquet alone.

**A third test** showed what that gave up: one write of CSV from `region=uk/` and `region=fr/` merged their keys again. Refusing all such writes would have stopped hourly folders that lose nothing. So the command notes the keys as it uploads, and refuses before the commit if two such folders share one (`ImportedValuesTest.norThoseOfTextFiles`).
That holds 8 bytes for each row, and up to 32 during the comparison, only in a write of several such folders. Hourly upserts of one key must now be written one by one. Keys are compared by 64 bits of a digest, so about one write in 4,000 of 100 million rows is refused wrongly.

What this left open [is now refused](../decisions/paths-and-formats-are-never-guessed.md).
