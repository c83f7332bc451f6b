# Plans of a followed table filled the heap

**Found by** an outside test of clients.

**How it showed.** Forty plans at once of 19,000 files ended a server of 1 GiB.

**Cause.** Each lists its files and builds a page of up to 20,000 tasks, and none of that was counted.

**Fix.** A plan that finds over 512 files drops its list, claims heap for the whole snapshot and one page, and lists again. So it holds nothing while it waits. Plans have an eighth of the heap, and wait for up to a minute, since PyIceberg does not repeat a request after 503. All forty now get their plan.

**Cost.** Large plans take turns: two at a time in that case. The claim is an estimate, and too high for a filter that keeps few of very many files.

**Test.** `FollowTest.manyLargePlansAtOnceTakeTurnsForTheHeap`.

**Not counted.** A plan that uses an index holds a set of the snapshot's locations.
