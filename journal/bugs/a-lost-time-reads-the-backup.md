# A lost time reads the backup

An outside test of restores (`stores/16`) read by `at_time`, restored an earlier backup, and got other rows for the same time.

A time stood for the last event before it, even if the next event was a restore. `LostTime` now gives the span from that event, or from a later time that the backup had already answered, to the moment when a server noticed the restore. Reads in it are `expired`. For Iceberg clients the snapshot log names a snapshot that does not exist there.

My first form ended the span at the restore's event. A resting table records that only when it wakes, so the very read of "now" that woke it would have expired. The sequencer also noted such a read's time as passed, which would have let its repeat through.

A test of this fix showed that Iceberg's gap closed again once cleanup had dropped the events, since the backup's snapshot outlasts them. The span then runs from that snapshot to the time that the instants themselves give.

**Cost.** The times between a table's last event and the backup expire too, since nothing says when the backup was made. A client that goes by the snapshots' own times and not by the log is not guarded.

The test is `SetbackTest.aTimeThatWasLostExpires`.
