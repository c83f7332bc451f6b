# Following stopped on ordinary tables

**Found by** outside tests of following, of Delta tables and of vended credentials.

| Script | Cause | Fix and cost | Test |
| --- | --- | --- | --- |
| `following/05` | `repair` caught up before it took a restored file in again, and catching up needed that file. | Changed files are taken in first, at the table's own snapshot. A file with a digest is accepted though following is stuck. The wish is cleared only after success. | `FollowTest.repairTakesARestoredFileInAgainWithItsDeletes` |
| `following/70` | `repair` asked the follower only about the files that were removed when it began. | It catches up once a file is unreadable, and asks about all that are removed by then. | `DeltaFollowingTest.aRepairThatAVacuumOvertakesFindsNoDamage` |
| `lakes/05` | A logged path was parsed as a strict URI, by us and by Delta Kernel. | `LoggedPaths` escapes what is illegal, with a mark, since `a b` and `a%20b` are two files to Delta. A colon, `#`, `?` and a bare `%` are plain signs too. | `aPathThatIsNoUriIsTakenAsItStands` |
| `lakes/06` | An included field that left the schema counted as dropped, though files had something else in its place. | The index is built without it if it or a parent is unreadable or has another shape, in any version on the way. | `anIndexLeavesOutAnIncludedFieldWhosePlaceHasSomethingElse` |
| `lakes/13` | Each column searched the text of all names once for each field, which is cubic. | The names are parsed once for each projection. A lookup of 2,500 columns took 0.3 s. | `aFileOfThousandsOfColumnsIsBound` |
| `assumptions/10` | A worker that knew an outer place never read the notes of an inner one. | After a failure it reads them, at most once a second for each folder. A place whose tables are gone gives way to the one around it. | `RealCatalogsTest.aWorkerDoesWithoutADroppedTablesCredentials` |

An outside test of the core found a sibling of `lakes/06`: an included column was widened and then dropped between two looks. My first fix went by the pending snapshots, and missed one that had expired.
It now goes by every schema that the source remembers, and assumes the worst after a hole in Delta's log. The test is `FollowTest.anIndexIsBuiltAgainWithoutAnIncludedColumnThatWasWidenedAndDroppedUnseen`.
