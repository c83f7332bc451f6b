# A restore used instants again

**Found by** an outside test of backups. A client held instant 5, the store was restored to instant 3, and two commits later a read at 5 gave other rows.

## The wrong guess

We held that no node can tell a restore from a restart, since the bytes are the same, and that every restart would therefore have to skip ahead. That was built: after a plain restart the commit after instant 3 got
1,799,384,515,031,001, and a read at 4 failed. It broke programs that count through instants after every failover, and was dropped. [It came back later](../decisions/every-cold-start-skips-instants.md), for starts with no running peer.

The bytes are the same, but what the store says of them is not. A restore puts objects there anew.

## Seeing a restore

| What to compare | Verdict |
| --- | --- |
| The ETag of `layout/claim` | On S3 it is a digest of the bytes. In a folder a copy keeps the time, and can get the same inode. |
| The claim's inode and change time, or `LastModified` | It sees the runbook's restore. But a `chmod` changes it, and `rsync` or a plain `rclone sync` leaves an unchanged object alone. |
| A note in a node's `--dir` | After a disaster the disk is empty. |
| **The inode and birth time, or `LastModified`, of a canary that each start of a server replaces** | Chosen. A backup is taken with the nodes stopped, so any lost history began with a start that deleted the backup's canary. Whatever tool restores must put it back. |

A file system with no birth times falls back on the change time. A false alarm there, or from a damaged record, costs one skip and no readable history.
A snapshot of a disk, and a log that is cut back by hand, leave the canary alone. They need `tidemark restored`. A server that still has its [notes](a-lost-slot-was-taken-for-the-end.md#memory-outside-the-stores) asks for that by name.

## How far to skip

| Option | Verdict |
| --- | --- |
| By the milliseconds since the table's last record | Numbers stay shorter. But a followed table takes a thousand instants at a step, so a lost history can outrun it, and each table must record its era. |
| By a fixed amount | Two restores of one backup land on the same number. |
| **To the clock's microseconds** | Chosen. One number serves the whole store: a fence skips if its table is below it. A first restore is safe with any clock, and a later one needs only a clock that has moved on. |

Tables that are created later start there too, which is right for a name that the lost history had also created. The numbers fit the 16 digits of uploads' names, and are exact as doubles.

`SnapshotIds` said that no instant reaches 2^32. At 50 instants a second that fails after 2.7 years with no restore at all. Nothing rested on it but the chance that a random id equals its own instant, which is the same at any height.

A table that has rested since an upgrade is still at level 3, where a fence cannot skip. So its level rises in the fence's own slot, if the nodes have agreed on 4.

## Cost

A server's start takes eight small requests in turn, and a commit or a read none. A read at a past instant takes one more search in the table's history.

## The backup from before the upgrade

It is the likeliest one to be restored, and it failed twice. It has no canary, so its restore looked like an upgrade. And its tables are at level 3, so even after `tidemark restored` their first fence could not skip.
The runbook's way round, `--level-delay-seconds 0`, had never been run: a node refuses that value.

| Option | Verdict |
| --- | --- |
| Take every upgrade for a restore | Every cluster would get instants of 16 digits. |
| A delay of one second | The first fence can still come before the level. |
| Refuse commits until the level has risen | Five minutes with no ingest, after a disaster. |
| **A restore raises the level at once, unless another server is serving** | Chosen. Every node was stopped for it, so there is no roll to wait for. `--feature-level 3` keeps the way back. |

The record that raises the level takes the instant after the backup's, which a log that was cut back may have given to a commit. So the fence names the backup's last instant, and that record lies in the gap.

A server whose notes name a table of a store that has no era knows that the store went back, since it made those notes in an era.

**Left.** If the first server to start has lost its `--dir` too, that restore needs `tidemark restored`. A cluster that is held at level 3 uses instants again.

**Tests.** `ErasTest` and `SetbackTest`. Each simulated run may end with two restores of one backup (`Setbacks`), and five mutations remove the rules.

## Servers that started together joined two eras

Seed 11495 found it. A server listed record 1 and was slow to read it. Meanwhile another wrote record 2 and tidied 1 away, and a third, which had seen an empty store, wrote 1 again with an era of its own. The first then read that one.
A record now counts only if a second listing shows none after it, which costs two more listings at a server's start. Never deleting a record would also work, but each start writes one. Test: `ErasTest`.
