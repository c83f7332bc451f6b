# A take-in reads footers

## The problem

Release 0.4.0 decoded all text at an import or a commit, to refuse bytes that are not UTF-8 ([why](../bugs/unreadable-files-got-in.md)). Text is 99.8% of a wide table, and nobody had timed the guard on one.
An import read 110% of the table. At 6.7 commits a second of 38 MB files, 175 of 200 commits got 503. Every test of the guard had used tiny files, and none counted bytes.

Three smaller costs hid behind it. Each file of up to 4 MiB was read whole, which is all of a narrow table. Each INT96 chunk took a request, five for one of Spark's files.
And each footer was read twice: once for the file's outline, which decides its binding, and once to inspect it.

## What was built

A `TakeIn` wraps the store for one import or commit. It has one allowance of 4 MiB for whole small files, which get every check and their digest. Any other file gets the checks that statistics can settle.
If pages were in doubt, its binding says `unchecked`. Reads of such a file fail on an INT96 time with nanoseconds and on a Julian day, as keys too. Other faults already failed there.
The two quirks that only values show, far INT96 times and a hidden NaN, are looked for when a server first hands the file to an Iceberg reader. That route existed for the files of older releases.

| To read a footer once | Verdict |
| --- | --- |
| Keep its bytes between the two looks | About 30 KB for each of 240,000 files. Rejected. |
| Keep it in the node's cache | A large import would evict its own footers, and the second look would still need the ETag. Rejected. |
| Keep each column's merged statistics | About 1.5 KB a file, and a second way to compare bounds. Rejected. |
| Bind inside the one read | A folder's schema is known only after all its files. Rejected. |
| **Check each column at its own type, and keep the verdict and which columns have no nulls** | Taken, as `Survey`. A table that asks more, such as an `int` from a `long`, costs a second read. |

The sizes in this table are arithmetic. The first read of a footer now grows with the file, from 32 to 256 KiB, so that one of Spark's 540 MB files needs no second request.

## Results

One run each, on four busy cores. The figures of 0.4.0 are from an earlier run on 12 files of the same shape.

| | 0.4.0 | Now |
| --- | --- | --- |
| Share of a wide table that its import reads, on MinIO | 110% | 0.034% |
| The same for following, and its requests for each file | 0.12%, 8 | 0.024%, 2 |
| Import and both builds | Over 110% | 0.68% |
| 200 commits of wide files at 6.7 a second, with S3's delay | 25 passed, median 16.4 s | 200 passed, median 0.41 s |

The import made 4.2 requests a file where two are needed. With only 24 files the rest is probably hedged reads and the looks for table logs in each folder, which I did not trace. `BudgetTest` counts exactly two on a folder.

I had expected to change `CpuShare` and `Commit.timeout`, and changed neither. They were right for a commit that reads a footer and a key column.

## Older nodes

A node of 0.4.0 would cut an unchecked file's nanoseconds, hand it to Arrow, and fail on its text. A negative revision in the binding would have made it look again before a plan, but not stopped the rest.
So below feature level 4 a take-in checks what 0.4.0 did, at that cost. My first version dropped the check of text at every level, until I saw that a rollback would leave an acknowledged file unreadable.

## What the deferred checks uncovered

- Compaction and settling shared one list of unreadable files. One broken page of a payload column made settling pass over that file, and so held the tail. A failure of a rewrite now keeps only rewrites away.
- One unreadable value in a column that an index includes left its file as debt for good, and every covered lookup failed on it. An entry now carries a mark in its place, and only a lookup that asks for that value fails. Reading the debt again without that column would have kept the file unindexed.
  An indexed value gets no mark: it would have no place in the order, so a range would miss its row in silence. Such a file still fails that index's lookups until the row is deleted and purged.
- An export binds files by itself, and would have cut nanoseconds in silence. Its inventory now says which files are unchecked.
- Deleting the rows of a broken page did not help, since a scan decoded the pages of dead rows to step over them. The file could never be purged, and the only way out was to give up all its rows. A scan now passes over the pages of a flat column by their headers while all their rows are dead.

## Left

A worker reads a footer again for its first build, unless it read it for the take-in. A server's findings about quirks live only in its cache. Footers are read by the server that gets the request, and workers share only those of following.
