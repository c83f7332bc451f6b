# A plan or a look failed by chance

**Found by** the history check, where a plan of a followed table gave 500 under wrong clocks, and by reading the code beside it.

| Cause | Fix |
| --- | --- |
| To plan an earlier snapshot with today's columns, we had Iceberg's builder roll the metadata back. It stamps that by the server's clock, and throws "Expected sorted snapshot log entries" if a writer's is a minute ahead. | The table object names that snapshot as its current one, and no metadata is built. |
| A racing expiry was recognised by one exception only. We first suspected this for the 500, wrongly. | Any failure of a plan or its page has the source looked at again. A plan that named no snapshot is then `unavailable`. |
| Delta's cleanup could delete a commit between its listing and its read, which gave `not_ready`. | A look is repeated until it passes or fails twice alike. The follower also tries an unchanged version twice. |

Only failures cost more requests.

**Tests.** `FollowTest.aWritersFastClockCostsNoSnapshotAndNoPlan` and `DeltaFollowingTest.aLookOutlastsACleanupOfTheLog`. The racing expiry has only the history check.
