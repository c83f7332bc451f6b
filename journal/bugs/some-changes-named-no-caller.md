# Some changes named no caller

A tester shortened a table's retention with one token, and accepted missing originals for good with another (`guards/08`). The timeline named neither, and no log had the second, though the manual says that each change has its caller.

**Cause.** A caller is kept only with an event, and four records left none: a new retention, a new name of the source, a build's rate limit, and properties. An acceptance is no record at all, and needs only `write`, whose requests are not logged.

**Fix.** From feature level 7 those records leave an event `alter`. Properties do so only if a named caller changed them, since upkeep and migrations use the same record. The event has no property's value, which could be something to erase. An acceptance gets a line in the node's audit log before it is stored.

**Test.** `TableAccessTest.theTimelineNamesWhoAlteredATable`. The script checks the log's line.
