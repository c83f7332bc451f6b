# A merge could take a lost history's receipt

**Found by** an outside reading of the code, as a lead. It was reproduced in a test with planted receipts, and not on real processes.

A merging task leaves a receipt, so that the next sequencer need not run it again. Its name held the index's id and the instant of the segment's cuts. After a log is cut back, both come again, and cleanup keeps what lies under a running build's id. A sequencer that took over during the new merge then recorded the lost history's shards, and the index became ready with wrong entries.

**Fix.** The name also holds a digest of the pieces' locations and the cuts (`MergeReceipts.nameOf`).

**Cost.** A takeover between 0.3.0 and this release, or after a piece was replaced, runs the unrecorded tasks again.

**Test.** `InterruptedBuildTest.aSuccessorIgnoresTheReceiptsOfALostHistoryWithTheSameInstants`. With the old name, `verify` finds the index inexact.

**Other objects that outlive a cut**, by reading:

| Object | Why the new history is not misled |
| --- | --- |
| Uploads, and all else in `work/` | Their names have a random part, and only records lead to them. |
| Iceberg's lists | They are named by a random snapshot id or a fingerprint of the snapshot. |
| Manifests, delete files and bounds of files | Their names hold a digest of the contents or locations. |
| Notes of ages | A sequencer leaves out the instants above its first, and then replaces the note. If it dies within those four seconds, the next may take some instants for too old, which matters only if their stamps say so too. |
| Lists of released files | They can only make a purge name a file too many. |
| Checkpoints | One after the lost slot makes a cut needless, and a damaged one is written again. |
