# A read by time went by the wrong clock

**Found by** an outside test of the first fix of `at_time`.

**How it showed.** In three ways.

- With the sequencer's clock 3 s behind, one past time gave one row and then two.
- With it 60 s ahead, a commit's own time was refused as `invalid`.
- With the sequencer frozen, a time that had been answered already waited for the takeover.

**Cause.** The reading server judged by its own clock, though the sequencer stamps the commits, and it remembered nothing.

**Fix.** The sequencer reads its clock, waits for its writes in flight, and replies with that time (`SequencerClock`). The reader waits up to 5 s for that clock to pass the time.
Beyond that the read is `invalid` if the time is in the future, and `unavailable` if only the sequencer has not reached it. A resting table is woken, since its next sequencer's clock decides.
The question is the same message as before. A sequencer of 0.3.0 replies with an instant, and the reader then goes by its own clock or the last event's stamp.

Each server remembers the latest time that it has answered for each table, until the next event. It does not remember the sequencer's clock, which may be far ahead and then be put right.

**Cost.** A read of a resting table at a time after its last event wakes it. A time after the last event that this server has not yet covered still waits through a takeover, since a put may be in flight.

**What remained** ([fixed since](a-slower-clock-changed-a-read-by-time.md)). An answer can change if a later commit is stamped by a clock that is behind the one that vouched: a successor's, one that was set back, or that of a slow sequencer of 0.3.0.
Closing that takes a record which moves the timeline's time, and so a feature level.

**Test.** `SkewedTimeTest`.
