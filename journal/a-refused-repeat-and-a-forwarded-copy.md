# A repeat got 400, and a forwarded copy then committed

**Found by** an outside test of recorded histories (`known-bugs/history/16`). It is open. The options were weighed by reasoning, and none was built.

A commit of files was held up between a follower and the sequencer. Its client gave up and repeated it while the files were briefly away, and got `invalid`. The files and the link came back, and the first copy committed.

**Cause.** The sequencer counts only the copies that have reached it. A forwarded one does not show whether its client still waits, so it looks like a user's new try after mending the file, which must succeed.

| Option | Why not |
| --- | --- |
| Answer `unavailable` for a missing file | A mistyped path would be repeated for ever. |
| After a rejection, turn the next copy of that id away once. Its server sends it again only if its client waits. | Two delayed copies defeat it. |
| Turn every copy away until its server shows, by a number from the rejection, that its client has waited since | It is sound, and is the fix left to try. It needs a new message, and servers of 0.3.0 could never pass, so it must wait for feature level 3. That was too large a change to the path of commits so near a release. |
