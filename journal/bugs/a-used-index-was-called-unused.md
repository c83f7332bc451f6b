# A used index was called unused

**Found by** an outside look at the status page in a browser. Once a server had died, the page said that an index had not been used since the other servers started.

**Cause.** Each server counts in memory, and the sum claimed to reach back to the latest start among those that answered.

**Fix.** It reaches back only to the last loss of a server, and not at all while one does not answer. It costs nothing.

**Test.** `IndexUseTest.anIndexIsNotCalledUnusedForATimeThatALostServerCounted`.
