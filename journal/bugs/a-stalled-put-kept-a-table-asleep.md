# A stalled put kept a resting table asleep

**Found by** a tester, with `terms/03`. A server was frozen in the middle of the put with which it begins to wake a table, and a commit through another server took 30 s.

**Cause.** Every waker puts the same entry of the wake schedule with a condition, and MinIO locks that name until the stalled put ends.

**Fix.** If that put is overdue, `WakeSchedule.addAwake` also puts an entry of the same rank that is due now, and goes on once either is stored. The time gives it a name of its own. Either entry makes some server visit the table until it next rests, which is all that the fence waits for. The script's commit now takes 1.7 s.

| Option | Why not |
| --- | --- |
| A plain put, as the tester advised | A MinIO with several drives can hide a name from a listing while it is put again, and the schedule is read by listing. |
| The waker's token in the name | 0.6.0 would take it for part of the table's id. |

**Cost.** A further empty object for each waking on a store that takes over 300 ms. While the table has only that entry, its home visits it and the other servers do not.

**Left.** By reading, a frozen server's put of a panel's record or of its witness locks those names too. That needs `--trust-clocks` on MinIO. The record is a real contest for one name, so this fix does not fit it.

**Test.** `StalledPutTest.aServerThatIsFrozenAsItWakesATableHoldsNoCommitForThreeSeconds`, which fails without the fix.
