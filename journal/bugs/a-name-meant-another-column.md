# A name meant another column in an earlier snapshot

A followed table reads every snapshot with today's columns. After `postcode` was dropped and added again, an earlier snapshot gave null for it and a lookup found nothing, where Spark gives the value. A rename followed by an add does the same, also inside a struct.

| Option | Verdict |
| --- | --- |
| Read each snapshot with its own schema | Changes every read that works today, and an index on the new column still knows nothing of the old one. |
| Ask the catalog for the snapshot's schema in each such read | Reads of earlier instants work while the catalog is away, and would stop. |
| Notice it when the schema changes | Misses the tables that are already followed, and a drop and an add that are followed apart. |
| **The sequencer notes, for each such name, the last retained snapshot that meant another** | Chosen. It comes from the source's schemas, so it covers old tables, and a read pays one lookup in an empty map. |

The note is made before the new columns are recorded and narrowed afterwards, so no read falls between. A read of the latest is never refused, nor one by an instant that has always given the new column.
After a rollback to such a snapshot, the ones between are refused too, since only the last is noted.

Plans are not concerned: their clients bind names themselves.
