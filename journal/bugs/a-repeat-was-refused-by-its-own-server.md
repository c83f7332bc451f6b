# A repeat was refused by its own server

**Found by** a tester who recorded a history under faults. A commit of `files` was slow to load, and its repeat went to a server that got a brief 403 for the file. The repeat got 400, and the rows then appeared.

**Cause.** [The earlier fix](a-commit-that-landed-got-400.md) covered errors on the sequencer. The receiving server reads footers too, and its error went straight to the client.

**Fix.** Before it refuses, that server sends the sequencer an empty commit under the same id. That waits for a copy that is loading and gives its instant, and is refused if there is none.
A command of its own would have needed feature level 3, which a cluster lacks in its first minutes.

**Cost.** A refusal takes one call to the sequencer, and becomes `unavailable` while the table has none. A first copy that is still at its own server, with its client still waiting, stays unknown to the sequencer.

**Test.** `StaleSequencerTest.aCopyThatItsOwnServerCannotReadGetsTheOutcomeOfTheOneThatIsLoading`.
