# A drop hid a lost catalog entry

A check of the manual found that a table whose entry `catalog/NAME/G` was lost still answered after a restart, where the runbook says `damaged`. The rest was found by reading, and then shown on a real server.
After a drop and a new creation, a read at instant 3 of the old table gave the new table's rows. So it did if the entry was lost after the drop.

**Causes.** A visit bound a name to a table by its live name alone, so no request asked the catalog. A drop then deleted the live name and its witness, which were the only signs of the loss. And only the catalog led to the dropped table, whose last instant the next one follows.

**Fix.**

- A visit binds the name only if the catalog agrees. The table is still cleaned and erased.
- A drop is `damaged` while the entry is lost.
- At level 5, the empty object `witness/@dropped/NAME/INSTANT` is written before a dropped table's name is unlisted. The next table begins after the greatest such instant.

A server that already knows the name goes on answering, and rightly. The witness does not give the generation, since servers that race for a name must agree on it, and those of an earlier release go by the catalog.
So after the loss of a dropped table's entry, the next table takes its generation. If that is 0, a drop by name needs no header, as for a new name.

**Cost.** A visit that opens a table makes two more requests, a drop about four and a creation one. One small object stays for each dropped table, as its entry does. Tables that were dropped before this fix have no such witness.

**Tests.** Three tests of `NamesTest` failed before the fix: `aVisitDoesNotHideALostEntry`, `aTableWhoseEntryIsLostIsNotDropped` and `theLostEntryOfADroppedTableFreesNoInstant`. The mutations are `drop-needs-entry` and `drop-witnessed`.
