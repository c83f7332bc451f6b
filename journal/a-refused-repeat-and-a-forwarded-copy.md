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

**What it cannot see.** A copy whose connection still seems open is a new try, as for [other late requests](../docs/http.md#repeating-a-request). Copies that a server of 0.3.0 forwards or sequences are not guarded.

**Cost** (by reading, not timed). A try after a rejection takes two more messages, a look at the log and a pause of 25 ms. So does that of an id which shares one of 16,384 buckets with a rejected one. During an upgrade, each commit that is forwarded to a sequencer of 0.3.0 is sent twice. A server no longer repeats a commit of parts whose client has left.

**Tests.** `RejectedRepeatTest`, whose two cases with a delayed copy fail without the rule. The script that showed the bug now passes. The simulation has no mutation for the rule.
