# A purge that rewrites in proportion to the rows

## The problem

Purging one customer wrote 638 of 659 MB of indexes. A run's entries are ordered by value and name their rows by ordinal, so a purge merged each run that had a dead entry, and renumbered it.

The easy case is a row that dies in a file which stays. The usual one is harder: compaction or the source writes the file again without the row, and the old file expires. Its other half million entries lie in every shard.

## Options

| Option | Verdict |
| --- | --- |
| Many small runs, by file | Under 5% needs 200 runs, and a lookup reads each. |
| Let the new file take over the old one's entries, with a map of positions | It writes least. But every reader of ordinals changes, and a source may reorder or join files. |
| Keep an expired entry if any live row has its value | Wrong. A person's surname, postcode and depot are each shared, and their entries are still joined by the ordinal. |
| Compare the old file with the new | The source has deleted the old one by then. |
| Keep an expired *row* only if a retained row has the same entries in every index | Taken. What stays tells nothing that the table does not. It needs no lineage and no data file. |

Only the last was built. Workers go through the indexes for the entries of the expired files and of their likely successors, and the sequencer sums a hash for each row. A wrong guess of the successors only makes it rewrite more.
The rows with no equal are taken out of their shards, with the ordinals unchanged. Dead rows of files that stay go the same way, and first, or they would vouch for their own older entries.

Each purge compares all that earlier ones have left, so no invariant has to survive merges and repairs. The background is as before: it rewrites such a run whole within half a period of erasure, once for all requests.
If more than half of the shards have erased rows, as after many upserts, the purge does that too.

## Shards

An object can only be replaced whole. At 200 million rows a run had about 40 shards, so eight rows of a hash index touched a fifth of it. A merge now ends a shard after a 512th of the run, and not below 262,144 entries. It stores up to four shards while it goes on.
At 30 billion rows a 512th is more than a range has, so nothing changes there. With 30 ms added to each request, three builds of the sorted index by turns took 20.8, 17.3 and 21.5 s with the large shards, and 20.1, 20.3 and 18.3 s with the small ones. Cold lookups had medians of 94 to 99 ms, and 91 to 107 ms. The machine was busy, so a cost of a tenth would not have shown.

## Results

200,278,016 rows in 382 files, with a hash index of 1.2 GiB and a sorted one of 651 MiB, in a folder, on three cores of a busy machine. The customer had eight rows in eight files.

| Case | Index bytes written | Share | `clean --purge` |
| --- | ---: | ---: | ---: |
| The files stay | 21.8 MB | 1.1% | 4.3 s, and 15 s beside the entries of the next line |
| `compact --purge` rewrites the files | 97.7 MB | 4.9% | 14 s |
| 10,000 customers, so both runs are rewritten whole | all | 100% | 23 s |

Most of the 4.9% is the entries of the eight new files, and their first merge. So the budget holds up to about eight files of a 400th of the table each, and a person who is in more costs more.
The time is not in proportion: a purge reads the indexes once or twice, at 16 ns an entry. Looking up the erased rows' values would spare that where the files can still be read.

`ErasureBudgetTest` has the same proportions in small, for own, imported and followed tables. Random seeds never reach the sieve, since their tables are tiny and most rows die, so its three mutations name scripted tests.
