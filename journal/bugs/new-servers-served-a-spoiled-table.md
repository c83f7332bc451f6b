# New servers served a table that an earlier release had spoiled

**Found by** an outside test of upgrades. Release 461ac376 could [lose a followed table's first deletes](first-deletes-were-lost-beside-a-covering-index.md). New servers gave those deleted and replaced rows until a background comparison had mended the table.

**Cause.** Feature level 5 asked for a comparison, but no read waited for it, and below that level nothing asked.

**Fix.** A table that has ever logged a source's delete is suspect until it records a comparison at level 5. `InheritedDeletes` has each server compare such a table before it answers, which needs no record and no new sequencer. A read of the latest waits for the mending. Snapshots after a right one are trusted, and each earlier one is compared when it is read. A connector's plan does not wait, so its engine scans.

We did not narrow the suspects to tables with a covering index, since that may have been dropped.

**Cost.** One comparison for each server that opens such a table. Its reads wait for that, and get `unavailable` after a minute even if the table is sound: only the source tells a sound table from a spoiled one. An earlier snapshot that the source no longer has is `unavailable` too, and expires at level 5.

**Open.** A sequencer of 461ac376 could spoil the table again after a server's comparison. That lasts until the next background comparison.

**Tests.** `FollowedUpsertsTest.untilThenAReadWaitsForItsServersOwnComparison` and the mutation `follow-inherited-deletes`. We also spoiled a table with 461ac376 and held its new node at level 4. The wrong instant was refused, and the first read of the latest was right.
