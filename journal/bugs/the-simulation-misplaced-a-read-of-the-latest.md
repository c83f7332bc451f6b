# The simulation misplaced a read of the latest instant

**Found by** seed 4113 on d66e3e07, the only failure in 10,000. A later page of a slow scan of a followed table's latest instant, 34011, got `expired`, and the reader's check found no reason for it.

**Cause.** The product was right. The source had rewritten the snapshot's files and deleted them during the scan, and the log had that snapshot as lost. But the check took a read that names no instant to be at the last acknowledged one, which was in an earlier snapshot.
That is enough for the horizon, since all before an expired instant has expired too. It has not been since single snapshots can be lost while those before them stay.

**Fix.** The check judges the instant that the error names, or the acknowledged one if that is later. It must be below the horizon or lost, as before. That is stricter for the horizon: an error about a readable instant no longer passes because an earlier one has expired. `SourceReads` still demands a reason for each lost snapshot.

A model that did not write the change found it a correction and no allowance, provided that the read was a later page. The trace shows that it was asked after instant 36,012. That model also saw a gap in the old check and the new: both accept `expired` for a read of the latest that has no pages. Only `SourceReads` and the history check forbid that.

**Cost.** None for the product.

**Test.** The seed passes on d66e3e07 with only this change. Any change of the product deals the seeds anew, so it is not kept as a test.
