# Leads that got no fix

An outside test of recorded histories left the first two.

**A follower answers stale just after the newest slot is lost.** It is real (`known-bugs/operator/63`), and the documents did not admit it. A follower asks the witness only after a second without reading the log, so it takes the hole for the end until a ping tells it the sequencer's instant.
The only cure is to ask the witness in every read, which adds a listing to each. With a separate log store even that leaves a gap, since the witness follows the acknowledgement. It was not tried so near a release. It takes a store that loses an object within a moment of acknowledging it.

**Two plan steps took 1.2 and 1.3 s on loaded cores.** It did not show again: the longest of 50 locked steps beside three writers took 141 ms, on a shared machine with a load of over 100 and a folder store. That does not rule it out.
A step cannot end while its process gets no core or its put no answer, as in `known-bugs/history/09`.

**`ServerTest.upkeepLeavesOnlyWhatTheTableNames` failed once under load.** The test was wrong: a term that lasts 4 s writes a note in `ages/`, which the table's state never names. The test now leaves that folder out.
