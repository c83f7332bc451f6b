# A second reading of the late fixes

This was by reading only, at 79b93af4c, and not by the changes' author. Nothing was built or run, so each finding is a lead.

## Are the changed tests and judges as strict?

**The request count in `CheckpointPagesTest` (6bde06085) is as strict.** It is still exact. It rose from 10 to 12, which is the put and the read-back of the keys' twin. The new `distinct()` only folds the two copies: a key that a trim left in either still fails the test.

**`RepairTest.plannedDeletes` (af6c90434) is as strict about positions.** It still wants exactly one delete file with rows, and those exact positions. It is a little looser about the rest of the plan, since it passes over any number of files whose count is not positive, and opens none. The product adds one, with a negative count.

**The waits in `SqlIndexesTest.falseBoundsHideNothingThatAnIndexHasFound` (7c440070e) are not as strict.** The expected rows are the same, and a bound that removes what an index has found still fails the test. But it no longer runs a statement straight after a commit, and that is where a `MERGE` [once missed its row](../bugs/engines-dropped-an-indexs-rows-by-false-bounds.md).
The waits fit the manual, which lets an engine scan if its snapshot is not indexed within a second. That this caused the failure is inferred, since the reason was not logged, and the waits would hide any other passing fault too. The miss is a known issue with no test that shows it.
To be as strict, run the statements with no wait under `require-index`, and repeat only those that are refused for `snapshot_unknown`.

**`Client.checkFresh` (90a4587bd) is as strict as in 0.6.0 for descriptions, and for tables with no interim snapshot.** If a record ends in interim snapshots, a read of rows may stop just before them. That is looser, and the new promise needs it, since the old floor demanded half of a transaction.
The judge takes the flag `interim` from the product's state, so it alone would not notice a head that was wrongly flagged. `SourceReads` judges freshness by the model source's own heads, and accepts fewer snapshots than it did.

**`HeavyDebtTest` is as strict.** Its older cases expect the same rows and scanned files as in 0.6.0. Their story has one more look at the source, without which the first commit cannot be told from part of a transaction. Two new cases cover commits with no such look.

**`docs/promises.md` is stronger in two places, and weaker in one.** It no longer assumes that a source keeps its commits during a failover, and it promises that the latest snapshot was once the source's current one.
The assumption about late writes no longer asks a store to refuse old signatures. But it now covers tables of level 6, which the old one did not, though only for a body that stalls for over an hour.

**The history check's judge** has not changed since 0.6.0.

**`TermHistory` is as strict.** It judges a third copy like the other two. The marks `kept` and `swept` decide no slot, and deleting one is a violation.

**`Oracle` is as strict for all that 0.6.0 stored.** It spares two new kinds of object from its search for garbage: confirmed bounds while their files are in the state, and claims of names that are not spent. For claims it asks the product's `isSpent`, so it would miss a leak that came from there.
It takes no client's write for a commit that has no parts and an id that begins with `gave-up-deletes-`. Only a repair makes those, and the model's rows stay as they were.

## The late fixes

None showed a new way to lose data. Two leave a way to wrong rows.

**Accepting missing originals (1bd2b88f6) is narrower than before, but can still reach another partition.** A purge veils an absent file's path from its first folder that is named for a value, and `MissingOriginals.allAt` accepts a veiled file for any folder below what is left.
So rename a compacted original in `day=2`, purge, and import `day=1` with `--accept-missing`. That accepts the renamed file too, and an import of `day=2` then adds its rows again. The erased path cannot tell the partitions apart, but the manual says that only the named folders count.

**Declared upserts (244e9eb09) do what the manual's table says.** No row is dropped for them, so copying the files early is safe. The price is that with `warehouse=upserts`, a row that Flink really inserts and deletes in one checkpoint stays live if an older version of its key follows. The advisories list that case as fixed, with no exception.

**Backups (e206da06c) showed no mistake.** A run that makes room writes its bar, lists the announcements, and only then reads the backup's checkpoint. A publisher announces and then lists the bars, so one sees the other. What the checkpoint names is spared, and so are the lists of released files. A rotten record of namespaces fails its check before it can replace a copy. The change to the caches only evicts more.

**The look by name (06668dbbf) showed no mistake.** It only makes a pass begin again, and publishes and deletes nothing. An object that a listing always lacks ends the run with `unavailable`.

**The keys' twin (6bde06085) showed no mistake.** Both copies are read back before the last look for a later checkpoint. A trim spares both of its own checkpoint, and destroys both of the earlier ones. Unlike `Twins.either`, a read tries the twin only after damage or loss, so a bad sector that shows as `unavailable` still stops the load. Nothing writes a lost copy again before the next checkpoint.

**Moving markers apart (fb726aa14) showed no mistake.** It rewrites one run with its own time, by the path that already moved runs out of the uploads.

**Spark's restored files (2e5919304) showed no mistake.** A rewrite of whole files now gets all their delete files, and the believed conditions still choose the data files.

db38b3cac changes only the journal.
