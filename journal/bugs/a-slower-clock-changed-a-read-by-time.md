# A slower clock changed a read by time

**Found by** reading [the fix before](a-read-by-time-went-by-the-wrong-clock.md).

**How it showed.** A time after the last event gave one instant. Then the clock was set back, or a server with a slower one took over, and the same time gave a later instant.

**Cause.** The sequencer's word that a time had passed was kept only in the reading server's memory.

**Fix.** The sequencer records the time before it replies, and no sequencer stamps a batch with that time or an earlier one until an event is later (`PassedTime`).
Earlier notes said that this takes a feature level. It does not: the time is a hidden table property, which leaves no event and which 0.3.0 keeps.
It is the time that was asked for and not the sequencer's own, since a clock that is a year ahead for a moment would otherwise date a year's commits alike.

**Cost.** One log record, and so one instant, for each read of a time that is later than both the last event and the last such read. It is `unavailable` while the log cannot be written.
In return no server asks again for a time that any has answered.

**What remains.** A sequencer of 0.3.0 neither records the time nor heeds it. A followed table's times are its source's. Iceberg clients travel in time by themselves, by the snapshots that they have loaded.

**Test.** `SkewedTimeTest`, for a clock that is set back and for a takeover. Both got a later instant before the fix.
