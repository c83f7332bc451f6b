# Waiting deletions held the heap

**Found by** an outside test of the API (`api/06` and `api/07`).

**How it showed.** While a few deletions by long lists waited for a worker, large commits to other tables got 503. A dozen through six servers ended all six.

**Cause.** A deletion's body was claimed from the account of commits for as long as it ran. Its condition stayed in every server's state as two hex texts for each value, twice over, which was 55 MB for a request of 1 MB.

**Fix.** Deletions have a lane of their own, and share an account with the other requests that wait for background work. From feature level 5 a condition of several ranges is stored deflated, which also shrinks its record, its tasks and each checkpoint. The name of its receipt is unchanged, so repeats across an upgrade are known.

**Cost.** Each task inflates the condition once.

**Tests.** `WaitingDeletionsTest` and `DeletesTest.aLongListDeletesJustItsValuesAndIsKnownAgain`.
