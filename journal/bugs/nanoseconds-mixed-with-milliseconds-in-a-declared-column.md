# Nanoseconds mixed with milliseconds in a declared column

**Found by** a review of [the fix of `journey/17`](timestamps-became-nanoseconds-beside-milliseconds.md). A table that was created with `at:long` took both epoch milliseconds and timestamps, which became nanoseconds.

**Cause.** Declaring a type counted as declaring its unit.

**Fix.** Timestamps give such a column a unit, as durations do. From then on, `EpochNumbers` refuses a file or part whose greatest number is from 10⁸ to 10¹⁶, and the first timestamps are held against the table's 32 oldest and newest files. Refusing all plain numbers beside timestamps would have stopped the table's own CSV and every Java writer.

**Cost.** One more read of each committed footer, only in a table with such a column. It needs feature level 5.

**What is left.** Two files of plain numbers say nothing of their units, and both could be amounts. Fields of structs, and files with no statistics, are not judged.

**Test.** `UnclearInputTest.nanosecondsDoNotMixWithCoarserNumbersInADeclaredColumn`.
