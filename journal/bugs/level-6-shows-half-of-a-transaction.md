# Level 6 shows half of a transaction

**Open. Found by** a tester, in a rolling upgrade from 0.6.0 under reads. While both releases ran, 10 lagging reads gave a snapshot from inside a transaction. `following/99` shows it on one new node with `--feature-level 6`, where a count gave 127 of 140 rows.

**Cause.** [The fix](a-read-saw-half-of-a-transaction.md) marks such snapshots in the log, and 0.6.0 could not read that mark. So below level 7 every recorded snapshot passes for a head.

**Why it stays.** Nodes of 0.6.0 have the fault whatever the new ones do. A new server could treat everything after its own last look as interim. But below level 7 it makes no looks, and learns of heads only from the follower, whose answer may be an instant of its next run.
An exact fix would thus be a second protocol, for the minutes of an upgrade. We weighed that and did not build it. The fault ends when the level rises, and no read at level 7 showed it.

**Test.** `following/99`, which is expected to fail.
