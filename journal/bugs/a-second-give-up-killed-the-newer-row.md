# A second give-up killed the newer version of a row

**Found by** an outside test of the repairs of damaged objects. One give-up left two versions of a key, and the next kept only the stale one.

**Cause.** A row that was not known to be dead was taken for the later one. That is untrue once a delete has been given up, and the state does not remember give-ups.

**Fix.** That rule is gone. Only the instants of files prove an order.

**Cost.** A row in a compacted file now supersedes only rows of a table's first import. So `repair` makes fewer vectors again by itself, and a give-up leaves more keys with two versions. `index verify` counts them.

**Test.** `LostDeletesTest.aSecondGiveUpKillsNoRowThatTheFirstLeftBesideAnOlderOne`. Its first drafts lost only one vector in the first step, which did not set the case up.
