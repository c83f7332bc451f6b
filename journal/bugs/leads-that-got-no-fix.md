# Leads that got no fix

An outside test of recorded histories left the first.

**Two plan steps took 1.2 and 1.3 s on loaded cores.** It did not show again: the longest of 50 locked steps beside three writers took 141 ms, on a shared machine with a load of over 100 and a folder store. That does not rule it out.
A step cannot end while its process gets no core or its put no answer, as in `known-bugs/history/09`.

**`ServerTest.upkeepLeavesOnlyWhatTheTableNames` failed once under load.** The test was wrong: a term that lasts 4 s writes a note in `ages/`, which the table's state never names. The test now leaves that folder out.
