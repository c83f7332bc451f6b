# A silent catalog took threads for each fresh read

**Seen** in `ConnectorPlansTest.plansThatGiveUpOnASilentCatalogLeaveNoThreads`: 200 plans left 239 more threads. It came with the reads ahead of the follower, and no release has it.

**Cause.** Searches for the latest state overlap, so that one which reads a commit's files does not hold up the next look. One could begin every 20 ms, and each held a few threads until the catalog timed out.

**Fix.** With 16 under way, the next waits for one of them, or for two seconds. Those who ask meanwhile share it, and it still begins after their call.
