# An upsert's own delete counted as ignored

**Found by** a tester, with `ledger/07` and `ledger/04`. Under `latest_by` and `--missing-columns refuse`, an upsert in Flink's form that set a null was refused, though an equality delete named its key. And the timeline counted each such delete as ignored.

**Cause.** Such a delete must not take a newer row, so it was always marked as ignored. The guard of missing columns passes over ignored writes.

**Fix.** It is ignored only if all of the commit's rows of its key are. An admitted row replaces the stored one anyway, so the delete then changes nothing.

**Cost.** None. A late upsert in that form still counts twice, as a delete and a row.

**Test.** `StreamingWriteTest.underLatestByANewerUpsertsDeleteIsNotIgnored`, and the two scripts.
