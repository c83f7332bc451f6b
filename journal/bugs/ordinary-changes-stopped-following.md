# Ordinary changes stopped following or planning for good

**Found by** outside tests of followed tables. Each row is one bug. The tests are in `FollowTest`, unless they name another class.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `not_ready` after a partition's column was dropped | Old specs were checked against the schemas that remain. | They are bound unchecked, with dropped nested fields. | `aPartitionFieldAndItsColumnMayBeDropped` |
| Plans gave 500 then, or after version 1 dropped its only partition field | Iceberg has no JSON for such a partition. | `PlannedPartition` writes it. Writing the value was not enough, as the client can parse only null. | The same |
| PyIceberg failed on a null partition | Its model takes no null. | It gets empty text, which it reads as null. | `pyIcebergGetsNoNullInAPartitionAndNoValueThatItWouldLose` |
| Lookups gave `damaged` after an included column became a list | It was taken for a dropped one. | The index is dropped and planned again without it. Those are two records, since what a change of schema does to the state is fixed. A crash between them loses the index, which must then be created again. | `anIndexIsBuiltAgainWithoutAnIncludedColumnThatBecameNested` |
| `repair` was refused for a restored file | It withdraws files, which a followed table forbids. | The follower takes the file in again, with the source's deletes. | `repairTakesARestoredFileInAgainWithItsDeletes` |
| `not_ready` while a Hadoop table had no hint | Each commit takes the hint away for a moment. | The folder is listed then. | `aHadoopTableIsReadWhileItsHintIsAway` |
| `not_ready` for INT96 with nanoseconds | The check of imports was applied. | They are cut, as in the source's readers. Imports are still refused. | `ForeignTimesTest.aFollowedTablesInt96IsCutToMicroseconds` |
| One forbidden table failed its neighbours | Any error closed the shared client. | It is closed once its loads have ended, and after an answer at most every 10 s. | `aTableThatTheCatalogRefusesLeavesItsClientToTheOthers` |
| A catalog's 503 became 500 | Snapshots were loaded lazily, outside the mapping of errors. | They are loaded with the table. | Only the outside script |

A NaN partition was suspected of stopping a follower too. It does not: `partitionsOfEveryTypeGiveTheirValues` has one.

**Cost** (by reading, not timed). One listing while a hint is away, one build of an index whose included column became nested, and snapshots that are loaded with the table.
