# One time gave two instants

**Found by** reading, and then shown by two outside tests.

**How it showed.** The same `at_time` gave other rows when it was asked again: a time in the future, or one at which the sequencer's put was stalled.

**Cause.** A time after the latest event was taken for the latest instant, though a batch is stamped before its put.

**Fix.** `TimeTravel` refuses a time that is over 5 s ahead, and waits for a nearer one. For a time at or after the latest event it then waits for the sequencer's writes in flight.
A new command would need a feature level, so it sends one that earlier releases know and that records nothing. A pin would have done too, but takes two records and wakes the table.

**Cost.** Such a read takes a call to the sequencer, and waits through a takeover. Reads of earlier times, and of resting tables, do not.

**What remained** ([partly fixed since](a-read-by-time-went-by-the-wrong-clock.md)). A sequencer whose clock is behind the reading server's can still stamp a commit with a time that was already answered, if no event is later than that time. Closing that takes a record which moves the timeline's time,
and so a feature level. A followed table's times are its source's writers', who stamp a snapshot before they commit it.

**Test.** `TablesTest` for the future, and `StalledTimeTest` for the put.
