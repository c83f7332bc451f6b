# A creation that was given up left its later files for ever

**Found by** a tester of the fixes to erasure, with a `CREATE TABLE AS` that went on writing after its first day.

**Cause.** Its folder was swept once, and the daily search passed over every id that has a log.

**Fix.** The search also takes the ids that were given up. The same tester showed that a creation's day counts from its staging and not from its files. That stays: its commit fails, nothing acknowledged is lost, and the manual now says so.

**Cost.** The daily search reads the log of each dropped table that still has clients' files.

**Test.** `StagedTablesTest.whatAJobWritesAfterItWasGivenUpGoesToo`.
