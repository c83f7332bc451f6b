# Handing a table over

A server that got SIGTERM stopped answering pings like one that had died, so its successor waited out 1.25 s of silence on every
step of a rolling restart.

| Option | Why not |
| --- | --- |
| Take a refused connection for death | A proxy or a full queue refuses too, and every takeover restarts the table's jobs. |
| Answer pings with "leaving", and sequence until fenced | The fence has to win a slot from a sequencer that is still writing. The server must also linger, even when no other is left. |
| Tell a chosen server to take over | It needs a new message, and a way to choose one that is up. |
| **Write a fence with no URL** | Chosen. A new table's log already means "vacant" by that, so no format changes. It also helps a server that starts later, at another address. |

The leaving server closes its own sequencer first and writes the record with a new one, so none of its jobs commits after it.

One writer committed every 20 ms through a follower, on a folder store, with three servers on four busy cores (`d005332`). The longest
gap between its commits was 0.15, 0.17, 0.24, 0.28, 0.29 and 0.46 s after SIGTERM, and 1.55, 1.58 and 1.59 s after SIGKILL.

The first version marked each open table as leaving. A test showed that a table which the server opened afterwards was taken
straight back, so the mark is now the server's.
