# A run that began with a slow clock lost its times

**Found by** a tester, with `damage/04`. A time gave its rows, and after the next orderly restart it was `expired`.

**Cause.** A restart notes the first instant of the run before it, and that instant's microseconds date the run. A start with a slow clock must skip above the earlier instants, and lands a day in the future. Such a run seemed to end before it began, so none of its time was taken out of the outage.

**Fix.** If the table's last event has an instant of that run, the run had begun by then. A read of a time after a table's last event wakes the table, so there is such an event for each time that was answered. Nothing new is stored.
Storing the start's own time would not have helped, since the slow clock gives that too.

**What stays.** A table that rested all through such a run, and was not read, has `expired` for its times.

**Test.** `LostTimeTest.aRunThatBeganWithASlowClockKeepsItsTimes`.
