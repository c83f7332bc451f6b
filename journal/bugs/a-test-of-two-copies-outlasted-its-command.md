# A test of two copies outlasted its command

**Found** by the whole suite after [repeats began to wait for the running copy](repeats-of-a-commit-piled-up.md). `StaleSequencerTest.aCopyThatCannotLoadIsNoRefusalWhileAnotherMayStillCommit` timed out after 15 s.

**Cause.** The test holds a commit's first copy, and runs the second inside a command of its own. The second now waits its turn for as long as a command may take, and then says `unavailable`, which is what the test asks. But the command around it had the same limit, and ended first.

**Fix.** Both copies run outside any command, with the same assertions. The second now gets its answer from the turn, and no longer by failing to read the file. The rule in `CommitCopies` still serves small commits of parts, which take no turns.
