# The day's receipts leave the heap

**The problem.** Request ids and uploads are remembered for a day, at about 110 bytes a commit on each server and in each checkpoint. Ten times the standard rate is 5.8 million commits, or 640 MB.
Nearly every id is new, so the question is how to prove an absence with no request.

| Option | Heap for 11.6 million receipts | Trouble |
| --- | --- | --- |
| Read a page of each run beside the parts | None | Eight more requests a commit even with merges, and the slowest sets its time |
| Forget ids after an hour | 25 MB | Breaks the promise of a day |
| Bloom filters of 10 bits | 15 MB | Over 44 runs, half of all commits would wait for a false hit |
| **32 bits of each digest, by sorted page** | 47 MB of cache, and about 15 MB of state | A false hit for one commit in 200,000 |

Only the last was built, and all these figures are arithmetic. `ReceiptArchiveTest` measures a million receipts: under 4.25 bytes each in the cache, and no request for 10,000 new ids.
Runs are never merged, since each expires whole. The record moves no receipt: it raises the instant below which each bucket sheds its own when it is next written, so the lock is not held for a pass.

I first meant to teach each of a dozen callers about runs. `PastRequests` instead puts the few receipts that a question needs back into a passing copy of the ledger, so the rules stay in one place.

**What is easy to miss.**

- A receipt can move while a copy of its request loads. The lock refuses a commit that was judged before such a move.
- Cleanup knows a committed upload by its receipt. Without the runs, an expired file would stay for a day.
- Rejections are receipts too, and a dropped table hands its ids to the next of its name.
- A lost run stops all commits, so each has a twin and is read back. Giving one up ends its period early.

**Left.** A server's first commit to such a table reads the directories, in one round. Receipts of files that are committed by name still stay for a day, at 24 bytes each.

**Tests.** `StoredRequestsTest`, `ReceiptArchiveTest`, and the mutations `stored-requests`, `stored-requests-read-back` and `stored-while-loading`.
