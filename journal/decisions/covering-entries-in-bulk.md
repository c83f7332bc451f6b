# Covering entries in bulk

A covering index cost 674 ns a row against a floor of 170. The plan was to pack the carried values once, into bytes that sorts and merges never open, for 350 ns.
**That goal is missed, and the packing was not built.** What was built gains 5 to 12%, and changes no stored format.

All figures are CPU nanoseconds a row on a 32-core EPYC with a load of about 30. Two runs of one version differed by 5 to 10%, so the versions ran in one process, task by task in turn.
Each is the median of five or seven builds of 6 million rows, in pieces of 2 million. *Far* stores its pieces by field, as at S3, and *near* as plain text, as in a folder.

## What packing could gain

I measured its bound first with data that needs no packing.

| The key is a UUID as text, and the entry carries (far) | Sort | Merge | In all |
| --- | ---: | ---: | ---: |
| Postcode, status and time: about 26 bytes | 363 | 220 | 583 |
| Two ints and the time: 18 bytes, as if packed for free | 275 | 170 | 443 |
| One int | 223 | 151 | 371 |

So a payload gains at most a quarter, before the cost of packing it and of opening it for the stored blocks, which are by field. Part of that quarter is columns that are cheaper to read.
I had taken the carried values for the cause. But an entry that carries nearly nothing misses the goal too, since the key is 38 of its 62 bytes.

| Design | Estimate | Why not |
| --- | ---: | --- |
| A payload for the carried values | Over 443 | Above. In a postcode index the payload also orders ties, so sorts must open it. |
| The whole entry packed in its order, and unpacked for the last encoding | About as now | Packing and unpacking cost what the shorter copies save |
| Fields as columns of words from page to block, with today's formats | A fifth less | A second sorter, block and encoder, and a way back to text for each long value |
| The same with hex digits and dictionaries packed, and pieces that hold those words | Half | That too, a new format of pieces, and a merge of pieces that were packed differently |

The last is the one that could meet the goal. The estimates are sums over a profile.

## What was built

| Change | Key, near | Postcode, near | Key, far | Postcode, far |
| --- | ---: | ---: | ---: | ---: |
| Before | 506 | 543 | 621 | 676 |
| Entries are made a column at a time, and joined once | 460 | 536 | 605 | 665 |
| And the field codec's changes | 458 | 560 | 590 | 596 |

The ranges of a cell span 10 to 20%, so only the key's first step and the far postcode's second stand out. By samples, making a key's entries fell from 64 to 41, encoding a block from 91 to 66, and decoding one from 70 to 59.

The codec looks for a dictionary or a trend only in every eighth block where the last look failed. It finds the ends of short texts, and the distinct values of the sorted field, with no branch. Sizes stayed at 21.5 and 19.8 bytes a row.

In `bench build --quiet --rows 20000000 --index covering_key,covering_postcode --warmups 1 --repeats 3`, the worker's whole process took 560 to 626 for the key before, and 507 to 558 after. The postcode took 574 to 625, and 600 to 626.
That was one run after, under a profiler, and before the change for sorted fields.

## What failed

- **Copying each field as words of its longest length**, so that no branch depends on a length. It was slower than what it replaced: every word has its bounds checked. `System.arraycopy`, a column at a time, was quicker and needs no padding.
- **Fetching 64 or 128 sorted keys at a time**, in place of 512: no change.

## Where the time is now

For the key in a folder: 60 go to the source's pages, 41 to making entries, 30 to the first sort and 35 to fetching keys from memory, 80 to moving pieces, 50 to the merge's decoding and sort, and 75 to the last encoding.
No loop but zstd has over a tenth.
