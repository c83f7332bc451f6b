# A restore could not choose its stores again

**Found by** an outside test of the runbook. A restore had taken over the old log store by mistake. A fresh copy at the same address was then refused the log's copy.

**Cause.** The old store named that address as its owner, and a main store never leaves a store that it owns.

**Fix.** It counts as the owner only if it also has a mark of one of those records. A fresh copy has none.

**Cost.** A move reads all owner records of the store that it leaves.

**Test.** `TenancyTest.aRestoreThatTookTheOldStoreByMistakeChoosesAgainAfterAFreshCopy`.
