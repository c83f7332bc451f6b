# Counting beside the tail

A count must know of each match whether an unsettled write has superseded it, and a sorted index does not have the row's key. At 30 billion rows a count of 7,083 rows took 2.7 s and 3,193 data reads, against a goal of 0.5 s.

| Option | Verdict |
| --- | --- |
| Read every match's key | One request a row: 10.7 s in 0.1.0. |
| Have the tail settled first, and read the keys if that takes over a second | That was 0.2.0. Its cost rests on the luck of a round. It remains the way for large counts, backlogs and tables with no copies of the key index. |
| **Have the workers probe their copies of the key index for the unsettled hashes** | Taken. The probes write nothing and need no record, and only the rows that they hit need their keys read. |

A hot key has any number of old versions in the index, so a worker gives only a few entries of each hash, and is asked about the frequent ones again among the count's own rows.

The simulation counts this way. **Its gain has not been measured**: the run at 30 billion rows [was void](faults-at-full-size.md#upkeep-a-void-run).
