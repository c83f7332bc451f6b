# A Delta plan did not prove its commit

**Found by** reading the code. A plan named a table's path, id and version. A copy at the same path on Spark's own endpoint has all three, and may have other commits, so its rows could be missed. No second endpoint was tried.

**Fix.** Spark sends the size and checksum of that version's commit file, and the server helps only if its own is the same. It goes in `manifest_list`, which earlier servers ignore for Delta. They would refuse a new field.

**Cost.** Spark reads that file once for each snapshot. For an earlier version than the latest, the server reads it too.

**Test.** `ConnectorPlansTest.aDeltaTableIsKnownByItsPlaceAndId`.

## Other suspicions of that reading

| Suspicion | Outcome |
| --- | --- |
| A resumed take-in dated its snapshot by its stamp, so a read by time could get a staged snapshot before its publishing. | It now takes the time from the source's log. `LineageTest` shows it. |
| The notes on a Delta table's names kept all names for each change of schema. | At level 5 they keep the differences. `theNotesOnNamesGrowByWhatChanged…` shows it. |
| A catalog's 304 may hide new `read-restrictions`. | Not changed. A 304 says that the whole reply is the same, so such a catalog cannot be told from one with no news. Iceberg's client forgets a tag after five minutes, by its bytecode. Never sending one would fetch the whole metadata for every fresh read. |
