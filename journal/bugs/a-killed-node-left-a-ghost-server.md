# A killed node left a ghost server for 0.3.0

**Found by** a test of upgrades with kills. No release had it.

**How it showed.** Nodes of 0.3.0 listed a server at `URL/test/NAME` for ever.

**Cause.** Only the node that had put that test entry removed it.

**Fix.** A node that starts lists the test entries, and removes them 12 s later, when no introduction still needs them. That costs one listing for each start. An entry stays if no node of this release starts again.

**Test.** `ServerDirectoryTest`.
