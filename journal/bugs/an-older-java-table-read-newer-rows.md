# An older Java handle, or one with no cookies, read newer rows

**Found by** a tester (`sql/05`, `sql/13`), after [the journal had admitted it](polars-read-through-an-old-handle.md).

**How it showed.** A `Table` lost its row 1 and gained a row 2 once its catalog object had loaded the table again. Behind a proxy that drops cookies, the only handle read the latest snapshot.

**The cause.** Such a request names no snapshot, and `OldHandles` stopped Java only for a table that was made again.

**The fix, and its cost,** are in [the decision](../decisions/a-plan-is-read-only-by-its-own-handle.md). The older handle fails, and the newest keeps its plans and indexes.

**The tests** are `JavaReadTest.aScanThatNamesNoSnapshotGetsTheRowsOfItsHandleOrFails` and `aKeptScanOfTheOnlyHandleFollowsItsRefresh`.
