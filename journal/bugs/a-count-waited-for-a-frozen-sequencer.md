# A large count waited a second for a frozen sequencer

**Found by** reading the code behind the failover check, which allows lookups on other servers a pause of 1 s but sends no large ones.

**How it showed.** On real processes of 0.3.0, a count of 70,000 rows just after the sequencer's SIGSTOP took 1.2 to 1.5 s, and the next about 0.45 s.

**Cause.** A large count, scan or plan asks the sequencer to settle the tail, and waits a second for that. It could not tell a round that is under way from a sequencer that is frozen.

**Fix.** Servers ping the sequencer five times a second anyway. Once a ping has been unanswered for 0.3 s, a read that can do without settling stops waiting, and later ones do not ask. The same counts took 0.6 to 0.9 s, and the next about 0.2 s.

**Cost.** While a live sequencer is that slow to answer, such reads fetch their rows' keys. One whose server has no room for the tail gets its error without the second's wait.

**Test.** `FrozenSequencerTest`, where the counts took 1.24 s and 1.05 s before.
