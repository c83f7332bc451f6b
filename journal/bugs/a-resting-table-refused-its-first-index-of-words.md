# A resting table refused its first index of words

**Found by** the outside check, in a rolling upgrade from 0.5.0 with tables that rested.

**How it showed.** Every node was at level 6, but the first request for an index on `words(note)` got `refused`, with the advice to upgrade the nodes. That request woke the table, so a second one worked. `operator/96` tries four times, and so passed.

**Cause.** A request [waits for a resting table's rise](a-resting-table-stayed-at-its-level.md) if its command needs the level. The command for one index holds its terms as text, so it seemed to need none, and only the sequencer parsed them.

**Fix.** The server parses the terms too, and waits for the level that they need. Waiting before every index would have been simpler, but a table whose migration cannot end would then have taken no index at all.

**Test.** `StartingLevelTest.aRestingTableTakesTheFirstRequestForAnIndexThatNeedsTheNewLevel`, which failed before the fix.
