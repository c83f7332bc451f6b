# A task crowded itself out

**Found by** an outside test of the API (`api/13`). A deletion over eight files with large pages never ended.

**Cause.** Its task opened all eight at once. The last was refused memory "for now", because of the other seven, and the task was tried again for ever.

**Fix.** A worker runs a task that was refused memory once more, with its files one at a time. That is in the worker and not in the deletion, since settling, surveys and compaction open files side by side too.

**Cost.** Such a task does its first work twice.

**Test.** `OneAtATimeTest`.
