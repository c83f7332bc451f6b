# A late drop ignored what its sender saw

An outside check of request histories held a drop with `Tidemark-Seen` while its sender altered the table and wrote to it. The drop then took the table. A review added that a server went on repeating a drop for 15 s after its client had left.

A drop was no `Alteration`, so it passed no gate, and its caller was asked only once. It now goes the way of every other alteration, in the `Guarded` command that 0.3.0 can run too. A drop with the header can now get `unavailable` after a takeover, and the client repeats it.

Tests: `RepeatedRequestsTest.aDropIsVoidOnceTheTableWasAltered` and `StaleSequencerTest.aDropIsNotRepeatedOnceItsCallerHasLeft`. `TablesTest` had asserted that a stale drop succeeds.

**Cost** (by reading, not timed). A drop may need a second try after a takeover.
