# Covering entries by field

A covering index took 31 to 36 bytes a row, and 780 to 970 ns of CPU on four cores of a shared Xeon. Zstd over whole entries was a fifth of that, and left a hex digit at about five bits.

## The floor

The benchmark's postcode entry holds 122 random bits of UUID, about 17.5 of postcode, 2.3 of status and 4 of jitter in the time: 18.2 bytes. The rest of the time follows from the row's place, as event times do in any table that is written as they happen. Stored apart it costs 25 bits more, so 20 bytes cannot be had without using that.

## Options

| Option | Verdict |
| --- | --- |
| Pack canonical UUIDs into 16 bytes in the entry | Not built. It fits one kind of key, and changes the order, the cuts, page tokens and writers. |
| Entries of key and ordinal, with the rest as a payload | Not built, for the second reason |
| A block's rows in ordinal order, with differences | 21.5 bytes by arithmetic, and each lookup would sort |
| An alphabet for each byte's place | Two table look-ups for each of 60 bytes |
| **The same entries, and a block that stores them by field** | Built. Only the block's encoder and decoder know. |

A field is a dictionary, text as before, or words. Values of one length are cut into columns of eight bytes, hex digits become four bits by arithmetic on the whole word, and only the bits that vary are kept. Those numbers are stored above their least, as steps, or beside a line over their ordinals.
Zstd is tried on one block in 64 and takes over where it is a tenth smaller. Any division of a key gives it back, so the shape is a hint and a block describes itself.

Bytes for each entry, with 20,000 entries under 500 keys (`FieldCodecTest`; the old form's are of a run of 10,000):

| Carried value | Before | After |
| --- | ---: | ---: |
| UUID as text, in either case | 23.0 | 17.3 |
| Numbered code | 6.6 | 5.1 |
| One of four texts | 4.6 | 1.9 |
| Time with noise and pauses | 6.9 | 4.6 |
| Numbers of both signs, and nulls | 5.6 | 4.5 |
| Gaussian double | 11.9 | 10.2 |
| Address | 6.1 | 5.8 |

The benchmark's postcode index went from 31.2 to 19.8 bytes, and its key index from 35.9 to 21.5. That one spells a postcode in about 32 bits, and only a dictionary for a whole run could do better.

## CPU

I had guessed 70 ns to encode a row and 40 to decode it. They took 135 and 85, and with pieces packed too the first version ("Store a covering index's entries field by field") was no quicker than zstd.

| Change | ns a row, by samples |
| --- | --- |
| Pieces in a folder stay plain. At a distant store they are packed, to a third of their bytes. | About 170 less |
| Ties are sorted just before their keys are taken, and fetched in batches | Misses in the sort from 67 to 40 |
| A trend is looked for in a sample | 12 to 4 for each encoding |
| Narrow numbers are packed in pairs, and groups of zeros not at all | 25 to 22 for each encoding |

All nodes' nanoseconds a row in a warm `bench build --quiet` of 20 million rows in a folder, by turns on four cores of a very busy machine:

| Index | Before | After |
| --- | --- | --- |
| Postcode | 1,105, 915, 945 | 910, 810, 800 |
| Key | 970, 825, 855 | 820, 690, 850 |

**The goal of 500 ns is missed.** About 100 go to the source's pages, 80 to making entries, 200 to two sorts and to fetching keys from memory, 125 to the encoding, and 90 to moving pieces. No loop has over a tenth.
What stands in the way is that an entry stays 62 bytes of text until its last step, and is copied about eight times. Packing the carried values once, as a payload that sorts and merges do not look into, was the next design to try: [it would not be enough](covering-entries-in-bulk.md).

## What did nothing for plain builds

Sorting and merging both indexes from Spark's files on one thread took 242 ns a row, by turns in one process.

| Try | ns |
| --- | ---: |
| Keys of up to 40 bytes copied as words | 240 |
| A window of 1 MB in place of 6, to stay in the cache | 236 |
| A first split of the radix sort by 8 bits, or 6, in place of 11 | 243, 233 |
| Snappy with no branch for a literal | 46 for a UUID, against 45 |

All are within the noise, so none was kept. A quiet job keeps its cores over 95% busy. Of a first job's 20 core-seconds, 15 are tasks, 2.5 compiling and 1 collecting.

On those cores, a fresh cluster imported 50 million rows in six of Spark's files and built both indexes in 6.4, 5.7 and 5.6 s. By turns, the code before these changes took 7.4, 6.4 and 5.6 s, and DuckDB's two sorts 20.2, 23.8 and 21.5 s. That is 3.1, 4.1 and 3.8 times as fast, against a goal of 4.
