# A named instant expired with the order of its files

**Found by** reading [the decision](../decisions/a-name-outlives-the-steps-to-it.md) that had left it. A read named a snapshot, and the source deleted those before it while the follower was away. The instant was then `expired` if the source no longer said which commit added each file. That is so in Delta, and for an Iceberg writer that leaves out `file_sequence_number`. It also expired if there were more new files than a comparison holds at once.
The simulation's judge excused the Delta case, and the history check did not, so that one could have failed CI.

**Fix.** [Each name's claim](../decisions/a-stored-claim-for-each-name.md) lists the files that its step adds, and the name before. If the source cannot tell the order, the follower walks back through the claims. A comparison may hold as many more files as those list, since one server has held them already.
The judge's excuse is deleted.

**Cost.** One get for each step that is passed, in turn, and only in that case. Such a step begins a record of its own.

**Tests.** `UnrecordedSnapshotsTest.oneWhosePastExpires…` now runs for Delta too, and skips no round. The mutation is `name-stored-order`. No test has that many files.
