# A repeat got 400, and a forwarded copy then committed

**Found by** an outside test of recorded histories.

A commit of files was held up between a follower and the sequencer. Its client gave up and repeated it while the files were briefly away, and got `invalid`. The files and the link came back, and the first copy committed.

**Cause.** The sequencer counted only the copies that had reached it. A forwarded one did not show whether its client still waited, so it looked like a user's new try after mending the file, which must succeed.

**Fix.** The sequencer numbers its rejections and remembers the last for each request id (`CommitCopies`). Each copy carries an epoch and a number of rejections, which its server knew before it last found its client waiting. A copy of another term, or one from before its id's last rejection, is turned away. Its server then asks for the number, looks at its client's connection again, and sends a new copy only if that is open. Commits of parts are held to the same rule, but still get a first attempt on a half-closed connection.

A sequencer of 0.3.0 cannot decode such a copy, and gets it again in the old form. The first draft waited for feature level 3 instead, which would have left a new cluster's first five minutes unguarded.

| Other option | Why not |
| --- | --- |
| Answer `unavailable` for a missing file | A mistyped path would be repeated for ever. |
| After a rejection, turn the next copy of that id away once | Two delayed copies defeat it. |

**What it cannot see.** A copy whose connection still seems open is a new try, as for [other late requests](../../docs/http.md#repeating-a-request). Copies that a server of 0.3.0 forwards or sequences are not guarded.

**Cost** (by reading, not timed). A try after a rejection takes two more messages, a look at the log and a pause of 25 ms. So does that of an id which shares one of 16,384 buckets with a rejected one. During an upgrade, each commit that is forwarded to a sequencer of 0.3.0 is sent twice. A server no longer repeats a commit of parts whose client has left.

**Tests.** `RejectedRepeatTest`, whose two cases with a delayed copy fail without the rule. The script that showed the bug now passes. The simulation has no mutation for the rule.

## Through a proxy, and after a takeover

"A copy whose connection still seems open is a new try" gave away too much. A proxy keeps its connection open after its client has gone. The copy was turned away, its server asked for the number, found the connection open and sent it again, and it committed.
A new sequencer knew of no rejection at all. Yet that server knew something that no new try could claim: it had received the request *before* the rejection.

**Fix.** The sequencer records a rejection in the log (`CommitRejected`, at level 4) before anyone hears of it, and the ledger keeps it as long as a request id. A request is bound to the instant at which it arrived, or to that of its `Tidemark-Seen` if that is earlier.
Its server sends no copy once it knows of a later rejection. The numbers above make it know: a copy is let in only with the count of all rejections so far, and the server reads the log after it gets that count.

| Other option | Why not |
| --- | --- |
| Keep the instant of each rejection in the sequencer's memory | A successor would have to fail every commit that was in flight at the takeover. |
| Make `invalid` final for the id | Jobs derive their ids from the batch, so a mended file could never commit. |
| An object in the store for each rejection | Every commit would have to ask for it, and it has no place in the order of instants. |
| Send the instant with the command and judge it under the lock | It was my first design. It needs a new field and a new hook, and adds nothing to the numbers. |

The Iceberg catalog had a sibling: it answered 400 for a flaw that it found itself, and never told the sequencer. It now goes the same way (`Server.rejectCommit`).

**Cost.** A commit that passes takes two more hashes. A rejection takes a slot, an instant and 24 bytes of the ledger. A new try of the very same parts may get `unavailable` once from a server that has not seen the record yet.

**Left.** A copy with no header that first reaches a server after the rejection, promptly on its connection. It is the user's new try in every byte, as in `known-bugs/history/06`.

**Tests.** `RejectedRepeatTest.norDoesOneWhoseProxyKeepsItsConnectionOpen`, with and without a takeover, and `RepeatedRequestsTest.aCopyThatSawNoRejectionOfItsCommitIsVoidOnAnyServer`.
