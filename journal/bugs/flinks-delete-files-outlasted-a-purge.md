# Flink's delete files outlasted a purge

**Found by** an outside test with Flink (iceberg/14).

**How it showed.** An erased key stayed in an equality delete file, which no command removed.

**Cause.** The commit copied the keys and did not claim the file, so cleanup took it for uncommitted.

**Fix.** The commit uses its delete files up. Hadoop's `.crc` files go with the file that they belong to. A sequencer of 0.3.0 still leaves both for a day.

**Cost.** None. The ledger got the same entries a day later.

**Test.** `StreamingWriteTest.cleanupTakesCommittedDeleteFilesWithTheirChecksums`.
