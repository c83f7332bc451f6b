# The schemas of open tables filled a heap

**Found by** the project's own `files/92`, which keeps up to 200 tables of 20,000 columns open on a server of 256 MiB.

**Cause.** Open tables were in no account, and nothing limited how many were in use.

**Fix.** `TableRoom` counts each open table and its fields in `OPEN_TABLES`. While that is full, all idle tables are closed, no resting table is visited, and a request that would make or open another gets 503.

**Cost.** A table that must be opened while the account is full waits for another to become idle.

**What remains.** A table is counted once it has been loaded, so many that open at the same moment can overdraw the account. A table that is awake, or that another server forwards to, is opened regardless, since it needs its sequencer. Its timeline's events and snapshots are not counted.

**Test.** `IdleTablesTest.openTablesAreCountedAndNoneIsAddedWhileTheirAccountIsFull`. It was not run on the old code. The script now passes.
