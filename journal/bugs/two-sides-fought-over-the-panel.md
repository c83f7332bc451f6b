# Two sides of a partition fought over the panel

**Found by** an outside test of the log (`log/01`). Taking a table from a busy sequencer that was cut off took 7.4 to 9.0 s, where 8 s are promised.

**Cause.** I guessed that the wait of 6.1 s was just too long, and cut it to 4.3 s. The script then took 23 and 26 s. A trace of the store's requests showed three causes.

- The sequencer's side seated a panel of its own every three seconds. Each time, the successor's next reading of the log had to dissolve it and outlast its lease, which took 2.5 s. The sequencer paused for only 2 s, so the 7.4 s had been lucky timing.
- A sequencer whose slots each took over a second did not count as busy, and never looked for the request to pause.
- On a slow store, 2 s were too few for the successor's dozen round trips.

**Fix.** A server that finds a silent sequencer still writing dissolves the panel at once. Nobody seats another for 8 s after a panel was dissolved whose nodes still answer. The pause lasts for at least twenty round trips, and a sequencer is busy if it rests for under a second between slots.
The wait is 4.3 s, just over the latest reply to a ping that counts. None of this is a safety rule.

**Result.** The script's commit took 5.8 and 5.6 s on a crowded machine.

**Cost.** Fresh reads of all tables ask the store for those 8 s. A sequencer that answers no ping for 4.3 s loses its table.

**Test.** `CutOffSequencerTest.aServerThatReachesNoOtherNodeCommitsWithASecondToSpare`.

**A bug of this fix.** `SuccessionTest` demands that a busy sequencer outlasts five seconds of missed pings. So the wait is now 5.3 s, and both tests pass unchanged.
