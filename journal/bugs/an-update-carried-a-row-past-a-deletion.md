# An update carried a row past a deletion

**Found by** a tester, with `ledger/02`, and in 31 of 135 deletions of a load. An update of another column committed while a deletion by condition ran. The deletion was acknowledged, and the matching row stayed with all its old values.

**Cause.** A deletion kills by position, and spares later rows. An update writes its row anew, so its old values count as a later row. The simulation's model had the same rule, and so saw nothing wrong.

| Option | Verdict |
| --- | --- |
| Merge as if the row were gone | The deletion may still fail, and the row's values would be lost. |
| Have the deletion search the updates' files too | It would have to catch up with commits, which [its design](../decisions/deleting-by-condition.md) avoids. |
| Hold every update for every deletion | One long deletion would stop all updates. |
| Wait only if the merged row still matches | One commit can move a row out of the condition and another into it. Neither order keeps both. |
| **Wait if a stored row matches** | Chosen. The result is always that of the deletion and then the update. |

**Fix.** `DoomedRows` holds each row that an update reads to the running deletions' conditions. A deletion that begins after that read makes the update read again, and the lock checks that none has.

That alone would have worsened `ledger/03`, where each deletion's end already made a large update begin again, so that it never committed. A new deletion now waits for the updates that have reserved their keys.

**Cost.** An update of a matching row waits for the deletion, and gets `unavailable` after every 10 s. Other updates pay one test of each row while a deletion runs. A deletion may begin up to a minute late.

**Tests.** `MergedWritesTest.anUpdateComesAfterARunningDeletionOfItsRow` and `anUpdateCommitsThoughDeletionsNeverPause`, and the mutations `update-waits` and `update-begun`. The model now fails any run in which an update takes values from a row that a deletion has matched.
