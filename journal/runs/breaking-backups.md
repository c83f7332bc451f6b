# Trying to break the fixes for backups

A tester read the fixes for backups, restores and the kinds of object (cf7ee9ec4 to bc5a6be64, and 884b9d456), and tried them on real nodes.

## Found and mended

- [A backup forgot the instant of a followed table's read](../bugs/a-backup-forgot-the-instant-of-a-read.md), since it held no claims.
- By reading, a backup kept a change to the namespaces that had been given up, and deleted a list that was lost with its witness. Both are in [the entry on lost notes](../bugs/a-backup-deleted-what-the-store-had-lost.md).
- Of an earlier tester's scripts, `tools/01`, `02`, `03`, `08` and `09` still showed their bugs, and `07` did not. All pass now, as do their controls. The new Java tests were not run without the fixes.

## What held

- One node of 0.6.0 on a folder took a backup, was upgraded to level 7, and took two more into the same place, the last after a purge. Each trial had the live cluster's ids, and the followed table's earlier instants. No sound table was called damaged. The tables had nested types, null columns, values of 3 MB, PyIceberg's appends, compacted imports, or no rows.
- Those backups had no `keys/` and needed none, since their checkpoints are plain. By reading, the manual's restore deletes the old log's keys, marks and further copies with the rest of it.
- The scripts `backups/01`, `02`, `03`, `05`, `06` and `13` pass after the new fixes, and so do 150 seeds of the simulation.

## No verdict

Two runs of backups under load and kills, one on MinIO and one on a folder, ran out of their 330 and 230 s on busy cores. They print wrong answers only at their end, so they show nothing.

Five of their purges of restored tables still named the log. Upkeep ran every 3 s, and may have written after the purge. That was not looked into.

Backups of Spark's and Flink's files, of Delta sources, and by two releases side by side were not tried.

## The second reading

| Change | Verdict |
| --- | --- |
| The mutations `twin-kept`, `log-named` and `markers-named` | As strict, by reading. Each takes the same objects out of what a state names. Their patches fit, and they were not run again. |
| The mutation `backup-check` | New. It takes out the one check on the way into a backup. |
| `BackupTest` finds the manual's steps by another pattern | Stricter. It takes every block that has `rclone`, also in the runbook. |
| `LiveBackupTest` on MinIO | Stricter. It runs wherever MinIO is installed, and needed a switch before. |
