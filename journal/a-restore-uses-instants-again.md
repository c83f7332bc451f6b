# A restore uses instants again

**Found by** an outside test of backups (`known-bugs/operator/42`). It is open. The first option below was built and given up. The others were weighed by reasoning.

A restored store has the very bytes of one whose nodes were stopped at the backup, so [no node can tell](a-lost-slot-was-taken-for-the-end.md#what-no-witness-can-catch) a restore from a restart. A request with `at` has nothing but a number.
So whatever a restore does to avoid the lost numbers, every restart must do too.

| Option | Why not |
| --- | --- |
| Each takeover skips ahead, to a number from the clock, and reads inside the gap are refused | Every failover and every waking table would skip. Programs that read at each number between two instants work in 0.3.0, and would fail or never end. A clock that is behind would repeat numbers all the same. It changes what a fence computes, so it needs level 3, which a new cluster lacks for five minutes. |
| A digest of the history beside each instant | It is how [snapshots' ids and page tokens](snapshot-ids-came-again.md) are safe. For `at` it is a new interface, and bare numbers stay as they are. |
| A command that the operator runs after a restore | It guards only those who run it, and it too must guess how far the lost history went. |
| A note in a node's `--dir` | A node may come back with an empty disk, and after a disaster it does. |

## The attempt

Each fence but a table's first skipped to the clock's microseconds, and reads inside the gap were refused. The script and its control passed. But after a plain restart, the commit after instant 3 got 1,799,384,515,031,001 and not 6, and a read
at 4 got `invalid`, where it had given the rows. Reading any number in a gap must fail, since any of them may be one that a lost history gave out. That breaks "a lookup at any retained instant" for programs that count through instants, after
every failover and every rest, to guard those that keep an instant across a restore. So the fix is worse than the bug, and it was not kept.
