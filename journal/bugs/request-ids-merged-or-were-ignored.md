# Request ids merged, or were ignored

Outside tests found two ways to lose a request id.

**Half a surrogate pair.** Python makes such text from file names that are not UTF-8. The log and forwarded commands turned the half into U+FFFD, so two ids became one, and one became two. Such an id is now refused. Keeping it would need another encoding in the log, which 0.3.0 would read differently.

**An import that makes its table.** For a partitioned folder or an Iceberg table the command sent no id, so a second run committed again. The id now goes into the table's first commit, and a repeat gets that instant. A server of 0.3.0 ignores the field.

Tests: `RepeatedRequestsTest.aRequestIdThatTheLogCannotHoldIsRefused`, `CommandsTest.theFirstImportOfAPartitionedFolderKeepsItsRequestId` and `aRepeatedImportOfAWholeTableGetsItsFirstInstant`.

**Cost** (by reading, not timed). An id with half a surrogate pair is refused.
