# A backup's descriptor cut off the further stores

**Found by** a tester, with `backups/10`. The runbook says to put a lost descriptor back from any backup. The node then refused its true layout, and started with no tables.

**Cause.** That descriptor names one store. `Homes` knew better, but was asked only if the descriptor had further stores, and as many as the options.

**Fix.** `Homes` is asked first in both places. A node with the main address alone is told the right stores, and one that is given those writes the descriptor anew.

**Test.** `BackupTest.aBackupsDescriptorCutsOffNoStore`, with the runbook's own command.

**Cost.** One listing at the start of each node that has a single store.
