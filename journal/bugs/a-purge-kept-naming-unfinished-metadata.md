# A purge kept naming an unfinished file of metadata

**Found by** an outside test that kills nodes under load. Three purges in a row named an `iceberg/.../.pending-*` file.

**Cause.** By reading, a server was killed while it wrote that file. An unfinished write goes once nothing can commit it, and otherwise after `request_seconds`, which is a day. No commit ever names Iceberg metadata or a plan's objects, so those had the whole day. The report was true, but the purge could not finish.

**Fix.** A purge discards such a write after a minute. The next reader writes the object again.

**Cost.** A purge can fail a load or a plan whose write has lasted for a minute.

**Test.** `ErasureTest.aPurgeDiscardsWhatAKilledServerLeftOfMetadataAndPlans`.
