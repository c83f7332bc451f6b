# New servers served a table that an earlier release had spoiled

**Found by** an outside test of upgrades. Release 461ac376 could [lose a followed table's first deletes](first-deletes-were-lost-beside-a-covering-index.md). New servers gave those deleted and replaced rows until a background comparison had mended the table.

**Cause.** Feature level 5 asked for a comparison, but no read waited for it, and below that level nothing asked.

**Fix.** A table that has ever logged a source's delete is suspect until it records a comparison at level 5. `InheritedDeletes` has each server compare such a table before it answers, which needs no record and no new sequencer. A read of the latest waits for the mending. Snapshots after a right one are trusted, and each earlier one is compared when it is read. A connector's plan does not wait, so its engine scans.

We did not narrow the suspects to tables with a covering index, since that may have been dropped.

**Cost.** One comparison for each server that opens such a table. Its reads wait for that, and get `unavailable` after a minute even if the table is sound: only the source tells a sound table from a spoiled one. An earlier snapshot that the source no longer has is `unavailable` too, and expires at level 5.

**Tests.** `FollowedUpsertsTest.untilThenAReadWaitsForItsServersOwnComparison` and the mutation `follow-inherited-deletes`. We also spoiled a table with 461ac376 and held its new node at level 4. The wrong instant was refused, and the first read of the latest was right.

## The fix refused too much

**Found by** an outside test of that fix (`following/80` and `following/81`). At level 4, one missing file failed a restarted server's comparison, so lookups of all other files waited a minute and got `unavailable`. A retained instant was refused once the source had expired its snapshot. Both tables were sound, and only this release had written them.

**Cause.** Every table with logged deletes was suspect, and a verdict was about the whole table.

**Fix.** Only the step that brings a table's first deletes could lose any, and a table takes that step once.
A sequencer that has taken it itself, or finds it done with nothing logged, notes `tidemark.sound-first-deletes` in the header. Such a table is never suspect, and keeps its history when the level rises. Earlier releases carry a note along, so it is written at any level.

In other tables, a file can lack deletes only if it has a vector and is no newer than the horizon. If the whole comparison fails, `compareAtLeast` compares those of them that can be read.
A read then checks the file of each row that it gives, since the fault only ever adds rows. Counts, covered lookups and copies for Iceberg clients pass the same check. A plan uses no index until all files are proven.

**Cost.** One record for each followed table. A scan that comes to an unproven file fails there. A sequencer that dies between the first deletes and the note leaves the table suspect until it is compared at level 5. A table that really differs still refuses all reads while a missing file stops its mending.

**What we did not do.** A later snapshot that is right does not prove an earlier one, since the lost rows may have been deleted again in between. So a comparison that 461ac376 recorded is not trusted.

**Tests.** `aTableWhoseFirstDeletesThisReleaseBringsIsNeverSuspect`, `aFileThatCannotBeComparedHoldsUpOnlyItsOwnRows` and `aSnapshotThatTheSourceHasExpiredHoldsUpOnlyTheFilesThatMayLackDeletes` in `FollowedUpsertsTest` all failed before. The mutation is `follow-uncompared-file`.

## An old sequencer cannot spoil a table after its comparison

We had listed that as an open wrong answer, from reading. A second reading of 461ac376 shows that it cannot happen.
Its faulty batches run only while the table lacks its first deletes. Only `Mirror.takeIn` leaves a table in that state, and it is called only before the first snapshot or while they are still lacking. No server compares or reads such a table, so every comparison comes after the one step that can lose deletes.
