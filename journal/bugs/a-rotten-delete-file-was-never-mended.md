# A rotten delete file for Iceberg readers was never mended

**Found by** an outside test of operations. One flipped bit in a delete file in `iceberg/` failed PyIceberg through `repair`, a purge and a restart. Readers got no wrong row.

**Cause.** `MetadataFolder` took a delete file for sound if it existed, and remembered that. `ListCheck` reads only lists and manifests.

**Fix.** The same positions always give the same bytes, so a stored file is compared with those, and written again in place if it differs or is missing. A plan does that once a minute on each server for each file that it hands out.
`repair` does it for the files behind the current snapshot's manifests.

Checking them at each load lost, since writers load too and a table can have one for each data file. Deleting the rotten file lost, since other servers remember that it exists.

**Cost.** Plans read each of their delete files once a minute, which their readers do anyway. A server that has not seen the file before also encodes it. `repair` works out the dead rows of a table that has manifests. Not timed.

**Earlier snapshots** were left out at first, so their readers failed until they expired. A busy table retains 24,000, and a look for each one's lists would take several requests. So `repair` lists the folder once,
and goes through the snapshots whose lists it finds there.

**Tests.** `LostDeletesTest.aRepairWritesADeleteFileOfTheManifestsAgain`, `MetadataFolderTest.theNextRoundOfPlansMendsARottenOrLostDeleteFile`, and the tester's script.
