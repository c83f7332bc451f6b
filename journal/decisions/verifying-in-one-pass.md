# Verifying in one pass

No followed run on the customer's table had ever been checked, because each timed out in `verify`. On 160 files, five cores and a quarter of the standard rate, the two indexes took 30 and 71 s.

| What was repeated | How often |
| --- | --- |
| The key column, for the source's dead rows | Once for each million deleted keys, which is every 17 s of ingest |
| Every equality delete file, at four requests each | Once for each share, and again for each 256 of its files |
| The list of the deletes that apply to a file | Made for each file: 240,000 times 24,000 entries after an hour |
| The key column, for the table's doubts | Once for the comparison, in tasks of 256 files with eight reads at a time, and once more for the count of live rows |

## Options

The figures are arithmetic for 30 billion rows, whose keys take 600 GB, and an hour's deletes, which are 200 million keys.

| Option | Cost | Verdict |
| --- | --- | --- |
| Find the dead rows through the key's index | No read of the table | It would repeat the follower's conclusion, and not check it. |
| Each task holds its files' keys, and streams all deletes past them | 12 TB | No |
| Each worker holds all deleted keys | A false match would expire history, so a key needs 96 bits and a sequence number: 3 GB. Beyond that the passes return. | No |
| Shuffle every row's key | 960 GB written | No |
| **Each worker holds a filter, and only what passes is shuffled** | 400 MB a worker, and 18 GB written. With less memory more rows pass, and nothing is read again. | Built |

The census now only lists. The server pairs entries with the table's files, so one task reads a file's keys both for the join and for the table's doubts. It shares that read only if both bind the file alike.
A file's dead rows are a count and a sum of hashes, so the ranges' results add up. That holds only if a row is in one join. So a row that is dead by position is not shuffled, and deletes by a second set of columns go the old way, as do all those of a table that fits one task.

I first wanted to skip the table's read by taking every doubt as true. At full size one file in fifteen has a false one, and a doubt with a wrong digest would have passed.

The comparison also gives the live rows, so verifying another index reads only its own columns. The key's index still reads the keys a second time, for its entries.

## Small tables and many files

Under 67 million rows the server worked alone, and read a group of 128 files in turn. Workers now take over from 4 million rows, in groups that fill their slots.

`verify` and `repair` held every file unpacked, at 1,350 bytes each. `verify` now keeps 36 bytes for each, and `repair` goes by steps. Making lost deletes again still needs the list.
Servers of 480 MiB, which can list 372,000 files, verified 400,000 in 42 s and repaired them in 5 s. Ten million were not tried.

## Results

On 1,200 files, with 18 cores and the standard rate, both indexes were verified side by side in 46, 45, 36 and 46 s. All four runs had no fault. On five cores, 240 files with 8 million deleted keys took 56 s for both.

A routine comparison could begin together with a large table's first build, so it now waits for builds, for up to an hour.

## What is left

Each range reads a piece of each task's output, so the join's requests grow with the square of the deletes: 200,000 for an hour's, and 11 million for a day's.
