# A read took the sequencer's silence for consent

**Found by** a tester, with `suspects/06`, after a review had suspected it. A source was restored and committed again, and one question took 0.6 s to reach a sound sequencer. Two reads gave different rows under one instant.

**Cause.** A read asked the sequencer for a name, and went on after half a second or any error.

**Fix.** A read uses a name only if its snapshot has [the stored claim](../decisions/a-stored-claim-for-each-name.md), and otherwise waits for the follower. That also ends the assumption about a source's lost commit. The decision has the cost.

The same review found that the follower and the reads ahead each had their own list of what keeps a table from plain steps. No difference between them was shown to give wrong rows, but the reads' list lacked two of the follower's steps. Both now go by `Duty`.

**Tests.** `UnrecordedSnapshotsTest.aCommitAfterTheSourceWasRestored…` now also ends all servers, and refuses or stalls the claims. `aClaimThat…` and `claimsGo…` are new. The mutations are `name-read-once`, `name-recorded-once`, `name-silence`, `name-former-claim`, `name-late-claim` and `name-kept-claim`.
