# Level 6 showed half of a transaction

**Found by** a tester, in a rolling upgrade from 0.6.0 under reads. While both releases ran, 10 lagging reads gave a snapshot from inside a transaction. `following/99` shows it on one new node with `--feature-level 6`, where a count gave 127 of 140 rows.

**Cause.** [The fix](a-read-saw-half-of-a-transaction.md) marks such snapshots in the log, and 0.6.0 could not read that mark. So below level 7 every recorded snapshot passed for a head.

We first left it open, and guessed that a fix would be a second protocol. It needs no new message, only an exact answer to an old one.

| Option | Verdict |
| --- | --- |
| Record a look's snapshots in one batch | A step that workers prepare has a record of its own. |
| Record only heads below level 7 | The others could not be read by their ids. |
| **Mark them in the read's own state** | Chosen. |

**Fix.** Below level 7 the follower answers with the instant at which its last run ended, and not with the log's end. The server marks all later snapshots as interim, in a state that is never stored, so `SourceHeads.latest` does the rest. A read with a lag stays at the head that its server has reached.

**What stays until the level rises.** A server of 0.6.0 has the fault, and a sequencer of 0.6.0 can answer with an instant of its next run. A verification, a table's description and a read that does not ask for the source's latest take the log's end.

**Test.** `SourceTransactionsTest.belowLevelSeven…`, and `following/99`.
