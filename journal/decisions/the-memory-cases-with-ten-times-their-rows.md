# The memory cases with ten times their rows

The outside scripts that once ran nodes out of memory were run again, one at a time, with ten times their rows, the same heaps and longer time limits. Each ran once, on a machine that was often overloaded, so the times mean little. No node died.

| Case at ten times | Heap | Outcome |
| --- | --- | --- |
| A lookup of 220,000 rows of 100 KB | 1 GiB | All rows |
| A lookup of 120,000 rows of 300 KB, and a scan | 2 GiB | All rows |
| 100 scans at once of one page of 360 MB | 1 GiB | 413 for each, since a page may take only a third of the heap |
| Deleting all but 1,000 of one file's 240 million rows, then compacting and scanning | 2 GiB | Done, in 27 minutes |
| Deleting a key that 600 million rows share | 2 GiB | Settled, in 12 minutes |
| Compaction of 510 files beside three covering indexes | 3 GiB | Joined |
| A JSON body of 629 MiB | 2 GiB | 413 |
| One row with a list of 6 million structs | 768 MiB | 413 |
| Lookups of 6 million values beside commits | 1 GiB | 413 for the lookups, and every commit done |
| 720 million unsettled keys in six tables, with no worker | 512 MiB | Every commit done, and 503 for 1,349 of 1,440 reads |

The 240 million deletes ran only after [vectors were packed](../bugs/a-files-deletes-took-36-bytes-each.md). Before that their arrays alone would have taken 2.9 GB.

The covering case was first tried with files ten times as large. Their entries were built, but such files are too large to be joined, so that run was ended and the number of files was raised instead.
