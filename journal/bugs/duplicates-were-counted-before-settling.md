# Duplicate keys were counted before earlier writes were settled

**Found by** a review of the code. After a write had replaced a key's imported rows, a new record-key index still counted them.

**Cause.** The count goes by vectors and the delete log, and a few unsettled keys wait a minute for their round.

**Fix.** The count waits until every commit from before the index was ready is settled, and such a wait makes a round due.

**Cost.** One round of settling through the new index, within about 2 s. `index create` may then say that the count is still to come. Tables with no imported rows do not wait.

**Test.** `UpkeepTest.duplicatesThatAWriteHasReplacedAreNotCounted`, which counted 100 for 99.
