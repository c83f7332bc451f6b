# A dropped table acknowledged its successor's commit

An outside check of request histories dropped a table, made it again and committed under the old request id, each on another server. The commit got 200 and the new table stayed empty, with no fault.

The server still knew the old table by that name, and the old sequencer answered from its ledger without looking at the log. A hit in the ledger is now confirmed first. That refuses a dropped table, and the route then looks the name up again. Only repeats pay for it, with one check of the log's end.

Other answers with no record: adding a column, altering, compacting and cleaning already confirmed the state, and every verdict of the sequencer waits for its batch. `repair` with nothing to do did not, and now does.

Test: `StaleSequencerTest.aDroppedTableDoesNotAnswerForARequestThatItOnceCommitted`. The simulation has no mutation for it, because its neighbours address their tables by id and never reuse a request id.

**Cost** (by reading, not timed). One check of the log's end for a repeated commit, and none for a first one.
