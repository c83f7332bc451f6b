# A run never makes a backup worse

A tester found eight ways in which a backup of 0.6.0 lost or kept the wrong thing. [Its design](backup-of-a-running-cluster.md) made one table's checkpoint safe, and nothing around it: the name, the lists, the notes, the bytes, and the cluster's own history.
The rule is now that a run checks and copies all that a state needs, publishes that in one step, and only then deletes. The step is the checkpoint, or for a new table its entry in the catalog.

## What must change together with that step

| Option | Verdict |
| --- | --- |
| A better order of requests | There is none. A name needs its entry, its listing and its forerunner's drop, and each order has a bad cut. Lists are wrong both before and after their checkpoint. |
| Readers that pass over newer lists | Lists of versions have no number, and the cluster's own lists come before their record. |
| One manifest for the whole backup | No table would move on until all have, and a restore would need more than a copy. |
| One object with all the small changes | The lists of a large table can have hundreds of megabytes. |
| **Notes before the step, and a restore that ends the job** | Taken. Each note is right whenever it lands, so runs still need no lock. 0.6.0 does not look where they lie, so both releases can write into one place during an upgrade. |

`backup.pml` still describes the checkpoints and their objects. Of the notes, only [those for a full place](../bugs/a-backups-full-place-stayed-full.md) have been modelled. `CutBackupTest` cuts one run after every change, but not two at once.

## Telling that the cluster has gone back

| Option | Verdict |
| --- | --- |
| The table's event of its skip | Exact, but it expires after an hour, and backups run nightly. Kept for the backups of 0.6.0. |
| The time in `layout/restarts/` | After a kill it lags by seconds, and under Object Lock by the whole run, so it refuses sound clusters. Kept only where nothing else is left. |
| All skips in the table's state | It needs a new level, grows with restarts, and misses a table that was lost whole. |
| A random token in both stores | Deleting old ones refuses a copy of the backup, and keeping them grows with the runs. |
| **A counter for each start** | Taken. It needs no clock, serves any number of places, and leaves one object for each restart. |

It is the only thing that a backup writes in the cluster. On a full store it does without.

## Checking

| Option | Verdict |
| --- | --- |
| Copy again what is newer in the cluster | It compares two stores' clocks, and still lets rot replace a sound table. |
| Let the bucket copy, and read the copy back | A cut run leaves unchecked copies, so a first backup would begin its checks again each time. |
| **Check on the way** | Taken. One read serves the check and the copy, and an upload is finished only if it passes. So all that lies in a backup has been checked, and a cut run loses nothing. |

Flat columns are held to their checksums and seals with no decoding. The price is that a bucket no longer copies by itself.

A first backup of 286 MiB from folder to folder took 0.39, 0.34, 0.30 and 0.27 s in 0.6.0, and 0.57, 0.48 and 0.35 s with the checks, on four cores of a busy machine. Checking 0.6.0's backup of it took 0.5 s, and replaced the one file that we had damaged. Between buckets the cost has not been measured.
