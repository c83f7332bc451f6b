# A commit that landed got 400

An outside check of request histories repeated an Iceberg append after `request_seconds`. Its first copy had deleted the manifests, and the ledger had forgotten it, so it was called invalid. A missing object now gives an unknown outcome if the snapshot's sequence number is older than what the ledger remembers. Younger requests still get 400.

A review suspected a second way, and a test confirmed it: one copy of a commit fails to read its file while another copy is still loading, and that one commits. The sequencer now counts the copies of each id (`CommitCopies`), and only the last may report a failure. A copy that has not reached the sequencer cannot be counted, so after an attempt with no answer, `invalid` speaks of its own attempt alone. The Java client reports that as unknown.

Tests: `JavaWriteTest.aRepeatThatIsTooOldToJudgeIsNoRefusal` and `StaleSequencerTest.aCopyThatCannotLoadIsNoRefusalWhileAnotherMayStillCommit`.

**Cost** (by reading, not timed). The sequencer counts the copies of each request in flight. Some refusals have become unknown outcomes.
