# A lost file made settling read all its missed keys every minute

**Found by** a review of the known limits. While a file stayed lost, every minute one round dealt all the keys that it had missed, and then failed on it.

**Cause.** A file was tried again by a round, whose work grows with the time of its absence.

**Fix.** `UnreadableFiles` looks at the file first, and goes on passing over one that is missing, changed or rotten.

**Cost** (by reading, not timed). One look a minute for each such file.

**Test.** `UnreadableObjectTest.aFileThatStaysLostDoesNotHaveItsMissedKeysReadAgainAndAgain`.

The keys themselves must stay, or the file's dead rows would come back with it. A file with a bad page, or one too large for the heap, is still tried by a round.
