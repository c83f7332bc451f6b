# No import may end a server

**The problem.** An import of 400,000 files into servers of 400 MiB ended the first with OutOfMemoryError. The command repeated it on the second, which ended too, and unrelated tables had no server.
A take-in is one record that is built in the heap, and every server that reads the log then holds the files. Until take-in goes by durable steps, it must be refused beforehand.

| Option | Trouble |
| --- | --- |
| Catch the error | It strikes any thread, and the servers that only read the log meet the record after it is durable. |
| Look at the free heap | Most of a full heap is garbage or cache. The answer would change from one try to the next, and says nothing of other servers. |
| A fixed limit | It is too low for a large server or too high for a small one. |
| **An estimate for each file, against the smallest server's heap** | Chosen. `FileRoom` has it. |

A file of an own table was measured at 0.9 KB of live heap, and one of a followed table at 1.2 to 1.5 KB. A million own files had been imported in 4,000 MiB, and that had to go on working.
So a file counts as 1 KiB when held and 3 KiB while it is taken in, within three quarters of the heap. An empty server of 8 GiB takes 2.1 million at once, nearly nine times the customer's table.

One run tried the estimate at its edge, on two servers of 400 MiB with paths of about 120 characters:

| Request | Files held before | Limit | Result |
| --- | --- | --- | --- |
| 400,000 files | 0 | 102,400 | 413 |
| 101,000 files | 0 | 102,400 | Taken in 25 s |
| 66,000 more for that table | 101,000 | 68,733 | Taken in 18 s |
| 44,000 for another table | 167,000 | 46,733 | Taken in 8 s |
| 44,000 for a third | 211,000 | 32,066 | 413 in 3 s |

I had meant to check only the commit. But the listing comes first and can fill the heap by itself, so it stops at twice the limit, and long listings take turns. An Iceberg source is checked while its manifests are read.
A repeat of a request that has committed must keep its instant although its own files now count, so the ledger is asked first. Servers tell each other their heaps in the header that they already send.

**Files that weigh more.** The estimate first counted files alone, and two ordinary tables then ended a server of 200 MiB, whose limit is 51,200 files. Each row is one run.

| Import | Before | Now |
| --- | --- | --- |
| 50,000 files, paths of about 310 characters | The server ended | 413 |
| 25,000 of those; 10,000 of about 900; 3,400 of about 2,900 | Not run | Taken |
| 10,000 files of 200 columns, each with other columns all null | The server ended | Taken |
| 50,000 files on each of two servers at once | Taken | Not run |
| 45,000 files twice on each of two servers at once | Not run | Two taken, two told to repeat |

Each 200 characters of a path beyond 128 now count as one more file. Open tables are weighed by 16 of their paths, since a sum in the table's state would have changed its stored form.
The wide files needed no estimate. A take-in shares equal outlines, but an outline has the set of columns with values, so sparse files shared nothing and each kept all its fields. Fields are now shared by themselves, and that set is a bitmap.

**Left.** Following ignores the length of paths. Tables that rest are not counted, nor are take-ins that run through other servers at the same moment. Commits of parts are never refused, since compaction removes their files.

**Tests.** `FileRoomTest` and `RosterTest`.
