# A frozen node's checkpoint lands after a purge

**Open.** It was found by reading, and a tester showed it (`log/73`). A node was frozen as it wrote a checkpoint at level 6. Another raised the table to level 7, erased a row, and purged with nothing left to name. The first then thawed, and its checkpoint landed with the erased value in it. No read uses that checkpoint.
The script dates the table's note back, so the freeze itself takes only seconds. A freeze of a real hour was not tried.

**Cause.** A checkpoint has no key below level 7. A purge waits until the store refuses the signatures of that time, but a node that thaws signs anew.

**Why it is open.** The writer may be of release 0.6.0, which cannot be changed, and [no stub can take every name](../decisions/late-puts-that-have-no-key.md#puts-from-before-level-7) that it may write. A pause is an ordinary fault, so no assumption covers it. To rule it out, see that every node from before the rise has ended, and then purge.

**A second look,** by reading. None of these was built.

| Option | Verdict |
| --- | --- |
| Sign each plain put with a time from before a look that finds no rise, and send it once | It would be exact for this release, and make the script pass. But the nodes that hold a table below level 7 are those of 0.6.0, so the real case would stay. |
| The writer deletes its checkpoint if it then finds a later one | The same, and the value is there in between. |
| A purge names the log while a server that fell silent before the rise has not come back | It covers 0.6.0. But the roster is only in memory, so a server that started after the freeze has never heard of that node. And a node that was killed looks the same, for ever. |
