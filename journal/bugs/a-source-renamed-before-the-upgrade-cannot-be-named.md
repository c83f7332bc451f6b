# A source that was renamed before the upgrade cannot be named

**Found by** the outside check, which renamed a source just as a rolling upgrade from 0.5.0 ended. It is not fixed, and the script is `caveats/97`.

**How it shows.** Reads are `not_ready`, as in 0.5.0. `table alter --source` gets 503 for as long as one repeats it, and the table stays at level 5. No answer is wrong.

**Cause.** The [migration to level 6](../decisions/migrating-at-open.md) looks at a followed Iceberg table's source, under the name in the log. The record that changes that name needs level 6.

| Option | Why it was not taken |
| --- | --- |
| Write the record at level 5, once the nodes agree on 6 | It breaks the rule that a log holds nothing above its level, on which rollbacks and the sequencer's own check rest. |
| Give the migration the new name in memory | Three of its steps wait for the follower and its workers, which take the name from the log. |
| Raise the level with no look | The search for 0.5.0's wrong deletes would never be made. |

The way round it is to give the source its old name until the table is at level 6, or to follow it anew as in 0.5.0.
