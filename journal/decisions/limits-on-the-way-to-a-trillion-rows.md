# Limits on the way to a trillion rows

The customer's table has 350 billion rows after 90 days, and ten million of its files hold over a trillion. Nothing has run at that size.
These limits come from reading each narrowing cast and each constant of the formats. The figures are arithmetic, unless `TableLimitsTest` has them.

| What | Limit | At a trillion rows |
| --- | --- | --- |
| File ids | 2^32, in a row's address | The customer uses them up in 19 years, but 600 commits a second in 77 days. **Past it lookups would have failed while commits went on**, so files are now refused from 4 billion. |
| Rows of a file, and of a run | 2^31, and 2^48 | Far off |
| Instants | 2^63 | Tested at 2^52. Each retained snapshot takes heap, so the retention is what counts. |
| A key's hash | 48 bits | One lookup in 280 meets another key's hash, and reads a row to tell. |
| The largest object | A shard ends at 512 MiB | It does not grow. |
| A merge | 4,096 ranges | Each has 268 million entries, and its task is under 16 KB (tested). |
| Shards in the state | A sample for each 2^20 entries | About 70 MB of heap for an index, and under 32 MB of each checkpoint before compression (tested). |
| Directories | A 400th of an index | 11 GB for an index of 4.5 bytes a row. Only half the cache is preloaded, so a lookup then reads a directory for each run first. |
| Copies of the key index | The workers' disks | 6.5 TB in all. What does not fit is read from the store. |

Wider ids would change the stored delete log and the page tokens, for a limit that the customer does not reach.

**Left.** Checkpoints hold every shard's record, so they grow with rows though not with files. They become rarer as they grow. Shards could be pages too, but a repair changes them under their run's name.
A directory in two levels would spare a cold lookup about 600 KB for each run, but not the round trip.
