# Nanoseconds mixed with milliseconds inside structs and with no statistics

**Found by** [the fix for whole columns](nanoseconds-mixed-with-milliseconds-in-a-declared-column.md), which left it (`journey/70`).

**Cause.** Only a top-level column got a unit, and its numbers were judged by the footer's bounds alone.

**Fix.** Each field of a struct, list or map gets the unit. A chunk with no statistics is read, until one shows a number that is fine enough. A value in a path is judged too.

**Cost.** In a table with such a field, a commit usually reads one chunk of each file with no statistics, and the whole field if its numbers are small.

**What is left.** Below feature level 5 no commit could record a unit, until [those levels went](a-table-at-level-4-mixed-units-of-time.md). A nested field that took its timestamps before this fix gets its unit with the next ones.

**Tests.** `RareInputTest.nanosecondsDoNotMix*`.
