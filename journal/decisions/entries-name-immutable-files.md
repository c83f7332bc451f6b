# Index entries name rows of immutable files

## Problem

A backfill reads a snapshot for minutes or hours while writers upsert the same keys. What does an entry point at?

## Options

| Option | Numbers | Verdict |
| --- | --- | --- |
| Value to record key, with tombstones, as in Hudi | In the peer spike (20M rows, 8 cores) a 9,000-row upsert took 4-5 s with the record index and 51-58 s with both, since the writer must find each old value. 25 bytes a row. It answers only for the present. | Writers would read. Not built. |
| Value to a stable row id, remapped by compaction | Needs a second lookup or a rewrite at each compaction. The wrong answers that are on record for Lance cluster there. | Not built. |
| **Value to (file, position), never updated** | About 3 bytes a row for postcodes and 6.6 for hashed keys in the spike. | Chosen. |

"Row 7 of file 12 has this postcode" is true for ever, so no order of backfill, writers and compaction can make an entry
wrong. The only thing to get right is that every file has entries, and that is a set of file ids which the state machine
keeps exactly. Old instants come for nothing.

## What it costs

- Compaction indexes its output again, so every row is indexed at least twice.
- Dead versions stay in the index until their file is compacted and has expired. A hot key has many.
- Each hit must be checked against the vector and the tail.

## Three departures from the starting design

- **A file is covered once, not deduplicated later.** A run that arrives for a file that is no longer debt has that file
  masked as the record applies. Lookups then need no set of seen addresses, which for one postcode could have 350
  million members, and merges need no rule for duplicates.
- **A run has under 2³¹ rows.** One run for 30 billion rows means 3,600 pieces by 3,600 ranges, or 13 million reads of
  about 15 KB, or a second merge level that moves every byte again. Fourteen segments of 512 by 512 are 3.7 million reads
  at most, time is linear in the table, and an entry's address is an `int`. The price is one block read per segment in a
  cold lookup, made in parallel. These figures are arithmetic.
- **A build holds no data files.** The design pinned the snapshot at the plan. But a file that has expired is in no
  readable instant, so skipping it is exact, and a missing file is an error exactly when it is still retained. The pin
  would have kept every compacted input, and every erased row in it, for the length of a throttled build.

## Why the index is exact

**Every retained file is accounted for.** After every record, each file of each retained instant is in the unfinished backfill, or covered by one run, or debt.

| Record | Why that still holds |
| --- | --- |
| Commit, compaction | One routine adds each file with its run or as debt. It goes by the stored bytes, not by what the writer believed. |
| End of the backfill | Its run covers the files that were retained when they were sorted, and the horizon only moves forward. |
| Indexing debt | The run is added as the debt is removed. A file that is no longer debt is masked in it. |
| Merge | It commits only if its inputs are still there, and drops only expired files. Over 16 million rows it records each key range, so a new sequencer resumes it. |
| Discarding a small damaged run | Its files become debt. |
| Repairing a large one | It keeps its files. The damaged key ranges are made again from all that are retained. |
| Cleanup | It removes only expired files. |
