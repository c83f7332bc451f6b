# A take-in by steps

**The problem.** A take-in was one record. It held the lock for 2 s at a million files, needed 3 KB of heap for each, and began again after any fault.
[Building its trees in one pass](../bugs/a-large-import-still-holds-commits.md) had only halved the wait.

**The design.** A [page](files-in-packed-pages.md) counts its ids and instants from 0, so it can be recorded before its files have any. One record then gives each staged page its first id.
Two other things grew with the files under the lock. Debt is now a set of ranges. For the receipts there were three ways:

| Option | Trouble |
| --- | --- |
| Leave them in the record | 65,000 buckets to copy under the lock, and megabytes in its slot |
| Stage them in the ledger, marked as pending | 24 bytes a file in the heap and in every checkpoint for a day |
| **Write them as a run of the archive beforehand** | Each later commit of files reads a page of that run. So it is only for over 8,192 files. |

With 250,000 files and eight indexes, the last record held the lock for 6 ms, where the one record had held it for 2 s. A small writer's longest commit still took 0.6 to 1.1 s in five runs on 4 cores.
I took that for the lock, but the one run with a log of the collector showed an allocation stall of 0.86 s in the server's 3 GiB.

**Going on after a crash.** A repeated `follow` makes a new table, since the first never got its name. I wanted it to adopt the first, but then one copy of the request could drop the table
that another had just named. So it copies the first one's pages, each only if it lists exactly the same entries. In one run on 300,000 files, all servers were killed at 90%, and 142 of 147 pages were kept.
It still took 11 s, against 11 s before the kill: 4 s went to the restart, and on a folder the listing costs about as much as the footers.
At 750b2c5e, one run of `tidemark bench files --crash` on a million files kept 451 of 489 pages. It took 18 s from the restart on, and 42 s in all, on 4 busy cores. Its 44 checks passed, and it left out the verification and the repair.
That table took 107 MB of heap. Its median plan took 91 ms, a cleanup 39 ms, a takeover 1.4 s and a restart 6.0 s.

The table that never got its name used to be woken too, took the files in beside its successor, and followed the source for a day. Now a follower polls only once its table has the name. The other one rests, and keeps its pages for the repeat.

**The first comparison.** It was due 5 to 15 minutes into the term, so after a longer take-in it began before anyone could ask for an index. Beside it the first build of 10 million files read 1,600 a second, and about 20,000 once a takeover had ended it.
The pause now begins again when the take-in ends. A build that is asked for during a later comparison still shares the workers with it.

**Left.** An import [keeps its footers in another way](an-import-keeps-its-footers.md), and still needs 3 KiB a file.

**Tests.** `ManyFilesTest`, and the mutations in `PageMutations`.
