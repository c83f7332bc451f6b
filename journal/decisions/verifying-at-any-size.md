# Verifying and counting duplicates at any size

## Problem

Found by reading, with the table of 30 billion rows in 229,000 files in mind. Every task of `verify` carried the list of all files and returned two
numbers for each: 3,750 tasks of about 5 MB. The server kept every dead row. The count of duplicates took 7,500 steps, each of which walked all files
on the sequencer and then fetched its 200 pairs of equal hashes there, one file for each row. Every key that had been written again was such a pair too.

## Comparing

| Option | Outcome |
| --- | --- |
| Sum by ordinal, and send only the stretches of files to leave out | Needs no list while nothing is removed. After compaction the stretches are as many as the files. Not built. |
| Workers keep the list and ask when they lack it, as in settling | The first 200 of 512 tasks all lack it. Not built. |
| **Store the list once, and sum by bundle of files** | Chosen. A result is at most 64 KB. A second pass names the files, only if bundles differ. |

A plain sum over a bundle would pass two files that had swapped their entries, so each file's sum has an odd weight of its own. The weights are
linear, so the server still gets the data's side from one number for each file.

## Counting

48-bit hashes of 30 billion rows give 1.6 million pairs, or 14 rows in each file. A day's upserts add a billion more, and under the log of deaths a
dead row is in doubt until its key has been read. So sifting those out costs a read of the table's keys, however it is arranged.

| Option | Outcome |
| --- | --- |
| Shuffle all suspects by file through the store, and their digests by hash | Three stages and two shuffles, which grow with the upserts. Not built. |
| Send every worker the dead rows | Up to 3.75 GB each. Not built. |
| **Mark the files that upserts wrote, and leave them out** | Chosen. Only the import's own pairs remain, few enough to pass through the server: 8 bytes out and 16 back. |

The mark is absent in older tables and in files that mix imported rows with others. Those are searched, in batches of 4 million suspects. The price is
that `verify` of a large table would not see a duplicate that a fault of settling had left. Its row count would. A small table still searches every file.

## Measured

One process, a store in memory, 128 files of 131,072 random UUIDs, with 14 suspects in each file as at full size. The third of three passes, on a busy machine,
so CPU is rough. The last column is that times 1,788, by arithmetic.

| Step | CPU | Requests | Read | At 30 billion rows |
| --- | --- | --- | --- | --- |
| Files | 0.97 s | 128 | 331 MB | 1,700 core-seconds, 230,000 requests, 590 GB |
| Entries | 0.45 s | 111 | 109 MB | 800, 200,000, 190 GB |
| Suspects | 1.02 s | 119 | 109 MB | 1,800, 210,000, 190 GB |
| Their keys | 0.20 s | 441 | 145 MB | 360, 790,000, 260 GB |

The count is the last two rows. The store bounds both, and not the cores. Pairs still grow with the square of the imported rows: 300 billion would have 160 million.

## A count that was too high

The simulation recorded 8 duplicates for an import that had 4. A round of settling was then many records, and one had failed half-way. Compaction joined
the files that it had reached, so the output held newer versions of keys whose older rows lay in a file that it had not reached. The count took the
output for settled because no commit in the tail had added it, and the other file because it was level with the tail. A round is now one record, and
the count waits for any file that is behind it. The first guess, a followed table, was wrong: those have no key.

That wait has no mutation: 1,500 seeds passed without it. It now matters only when an imported file could not be read, and compaction has meanwhile
joined other imported rows with newer versions of that file's keys.
