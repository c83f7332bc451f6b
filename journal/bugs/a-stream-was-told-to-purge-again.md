# A stream was told to purge again

A tester of an earlier fix ran the purge that a Spark stream's error prescribed. The stream then failed with the same advice.

**Cause.** A purge makes a new snapshot. The commit that added the misread file stays as it was, and a stream must read it.

**Fix.** Once the file has been rewritten, the snapshots that have it get other lists, whose error says to read the current snapshot and start the stream after it. The stream still cannot pass that commit. Giving it the rows would take a faithful copy of the file for each such snapshot, written during a load.

**Cost.** None.

**Test.** `ManifestReadersTest.aStreamIsNotToldToRunAPurgeThatHasRun`.
