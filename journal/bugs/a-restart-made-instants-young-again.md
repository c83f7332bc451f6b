# A restart made instants young again

**Found by** an outside test of the fix for wrong clocks.

**How it showed.** After a graceful restart, `clean` with a retention of 10 s kept an instant that had been replaced 15 s before the stop.

**Cause.** Ages reached the store only in a round of cleanup, after a minute of watching.

**Fix.** A server that stops writes a note for each table that it has sequenced, resting ones too, within the second that it has for handing over. The next sequencer joins the notes into one.

**Cost.** One LIST and one PUT for each such table at a stop, and one more LIST and GET whenever a note is replaced.

**What remains.** Downtime does not count, nor does the time between the last note and a crash, since only a wall clock could tell them. A server with very many tables may not note them all in time. Cleanup is then late, never early.

**What the stricter simulation found.** It now allows one note for each table, and three retentions of standstill at its end in place of 178 hours. Two seeds then showed two rounds of cleanup that each left a note. Only one at a time writes now.

**Test.** `WrongClockTest.aServerThatStopsPassesOnTheAgesThatItHasMeasured`.
