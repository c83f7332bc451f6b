# A wrong clock ended a purge's hour

**Found by** a reading of the journal, and shown by a tester (`suspects/04`). A server whose clock was 61 minutes slow raised a table's level. Seconds later a purge named nothing, and a held put then brought the erased address back.

**Cause.** The hour in which a purge names the log was the difference of two wall clocks. That the store then refuses the put was only assumed.

**Fix.** The hour goes by the store's clock, and ends only once the store has refused a request of that time. [The decision](../decisions/late-puts-that-have-no-key.md) says what is still assumed. MinIO does refuse such a request, and no other store was tried.

**Cost.** Each purge on S3 asks for the note, and while that is there makes one more request.

**Tests.** `known-bugs/log/72`, which is that script for level 7, `EarlierDataTest.aPurgeNamesTheLog…`, `S3StoreTest.tellsWhetherARequestIsTooOld` and `S3BadRepliesTest.aStoreThatTakesAnOldRequest…`.
