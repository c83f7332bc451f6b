# A Delta partition's time was taken for UTC

**Found by** a search of the code for guesses. A writer in London logged `2026-07-01 09:00:00`, and Tidemark served 09:00 UTC, an hour late.

**Cause.** Delta's protocol lets such a time be in its writer's zone, and does not record that.

**Fix.** Binding such a file fails unless the table has a zone, which `follow --zone` gives. The table keeps it as a note in its header, and workers get it in the layout.

| Question | Choice | What lost |
| --- | --- | --- |
| Such a time first comes later. | Reads of the latest are `not_ready`, as for any version that cannot be honoured. Earlier versions stay readable. | Hiding only the column would fail its indexes. Demanding a zone of every table that is partitioned by time would burden today's Spark, which writes UTC. |
| How does an existing table get it? | By the same `follow`, so the refusal names one option. | A route of its own |
| Can it change? | No, so a late copy of the request undoes nothing. | A wrong zone means following anew. |
| Tables that 0.5.0 followed | A version's listing notes the level under which it was bound. One with no such note, in a table with times among its partitions, is not bound as now. Its files with no zone are bound again, and indexed again only if their values change, which under UTC none do. | Trusting the guess until told otherwise |

Such a table's earlier versions expire once. A removed file keeps only its bound value, in which a guess looks like a real `Z`.

The first version of the fix acted only when the follower looked. In an upgrade from the real 0.5.0, a read by `snapshot_id` got in before that, and still had the guess. Now a server's first read of such a table waits for a look.

An old worker ignores the zone, so naming one needs level 6, and what was bound at level 5 is checked again.

**Tests.** Three in `DeltaFollowingTest`, from `aPartitionsTimeWithNoZoneNeedsItsWriters` on.
