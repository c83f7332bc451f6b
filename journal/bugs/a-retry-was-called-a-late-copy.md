# A retry was refused as a late copy while its first copy could still commit

- **Found by** a reading of `ForerunnerRequests`. A reload's commit is let into an empty table and loads its files, another writer commits, and the reload's retry gets 400. The first copy then commits.
- **Cause:** each copy was judged by itself, by whether the table had been written when it came.
- **Fix:** the first copy stores its verdict with a conditional put, and all others follow it, on any server.
- **Cost:** a put and a get for a commit of files under a dropped table's id, until the new table has committed one such id. If a copy was let in and failed, a later one is let in too.
- **Test:** `RepeatedRequestsTest.aRetryIsNoLateCopyIfItsFirstCopyWasLetIn`, which failed without the fix.
