# A fast clock's last stamp held the horizon

**Found by** a new test of [erasure after a fast clock](a-fast-clock-put-off-erasure.md), which was meant to pass.

**How it showed.** A compaction ran while the clock was a year ahead, the clock was put right, and nothing more was written. The replaced file, with its erased row, did not expire, even with `clean --purge --retain 0s`.
On real processes with `libfaketime` and a retention of 15 s, it was still there after 45 s. With a right clock, or with the fix, it was gone after 17 s.

**Cause.** The horizon moves to the last event whose own stamp is old enough. One later event with a right stamp gets it past a wrong one, but an idle table that keeps its sequencer has none. A fast clock makes such a compaction due by itself.

**Fix.** While the last event's stamp is ahead of the clock, the ages on monotonic clocks decide alone. They already do when a clock is fast, and calls every stamp old.
Writing an event with a right stamp would have put an entry in the timeline that nobody asked for.

Request ids and uncommitted uploads still go by stamps too. The record that moves the horizon gives them a right one.

**Cost.** None.

**Test.** Three cases of `ErasureAfterAFastClockTest` fail without the fix. One of them also checks that the file stays while its retention lasts.
