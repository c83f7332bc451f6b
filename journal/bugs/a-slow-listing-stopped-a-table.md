# A slow listing stopped a table

**Found by** a proxy that held the listing of a table's slots for 25 s, as a versioned bucket may: it must step over the delete marker of every trimmed slot. After a restart no read of the table was answered, and `/health` said `ready`.

**Cause.** Every listing of slots began at slot 0. Loading and taking over waited for it, and it timed out after 20 s, again and again. The stores' health leaves listings out, since their time depends on their size.

| Listing | Now |
| --- | --- |
| Loading, taking over, reading a resting table | Starts after the known slot, or the last checkpoint. It only looks for a hole among slots with no witness, so a log that has a witness waits 2 s for it. A late answer still counts, and no second listing starts meanwhile. |
| The age of the oldest slot, a routine trim | Start at the boundary. |
| The first trim of a term, one an hour, a purge, a rest | Still whole. A crash or a deposed sequencer can leave a slot below the boundary, and its index values must be erased. |

Starting later does not do alone, since a store may be slow for other reasons. My first version also began at 0 for a takeover on a log that was not loaded yet, which the test of the starting names caught.

**Health.** Watching listings like other requests would not show this: the next quick listing of another folder clears the record. So each log says whether every attempt to read it has failed or waited for 5 s, whatever the cause.
`/health` then gives `degraded` with the number of such tables. A 503 would take every server out of service for one table.

**Tests.** Three cases of `LostObjectsTest`, from `listingsOfSlotsPassOverThoseThatWereTrimmed` on.
