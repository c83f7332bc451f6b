# A compacted file was overwritten and imported again

**Found by** `journey/94`. After a compaction had copied an imported file, another tool overwrote or renamed it, and the next import took the new rows beside the old.

**Cause.** [The check](an-overwritten-partition-was-imported-beside-its-old-rows.md) covered only files that the table still reads. A purge tells the owner to delete the others, so their absence looked harmless.

**Fix.** An erasure and an overwrite look alike, so both are refused, if the import has a new file. The refusal names `--accept-missing`. `MissingOriginals` finds such files in the state, and then in the lists of released files.

| Missing evidence | What stands in for it |
| --- | --- |
| A purge veils a deleted file's path, down from its first value | It counts as missing in every folder below that point. A digest of each folder would tell, but a value such as `user=ann` can be guessed from one. |
| Nothing said why a file is gone | The owner's word, for each file, under its veiled name. That keeps no value, and outlasts the veiling. A repair notes the same for what it gives up. |
| A release before 0.5.0 forgot files with no list | The migration's mark counts as one missing file. |

The word is stored as an entry that 0.5.0 already reads, and that matches no path there, so it needs no new level.

| Other forms of the word | Why not |
| --- | --- |
| An option that passes the check | A daily job would carry it for ever, and miss the next overwrite. |
| A note in the header of "all that was released so far" | It would cover files that are still there, and are overwritten later. |
| "Whatever is missing in this folder", on the server | A late copy would accept a later loss. So the client lists the files, and sends their names. |

## What an import costs

The first check decoded every imported file of the table, up to three times in an import. A page keeps its paths as templates, so `FileQuery.in` now rules most pages out by those, and otherwise decodes a folder only where it changes. No stored format changed.
These are from one process on two cores, with a store in memory.

| One pass | Before | Now |
| --- | --- | --- |
| 2 million files, for one folder of 5,000 | 835 to 942 ms | 7 ms |
| The same, for two folders far apart | The same pass | 32 to 75 ms |
| 1 million released files in 1,000 lists, a server's first import | None | 1.1 to 1.2 s |
| The same, later | None | 5 to 14 ms |

Extrapolated to 10 million, a pass over the files falls from over 4 s to 35 ms. A server caches which folders each list reaches, so only its first import reads them all. That first pass took 4.5 s while it made the digests of every file, and not only of those in the asked folders.
It is still about 11 s on two cores for 10 million released files, and every check lists the lists. Storing the reach would spare that, but would keep values of paths.

**What is left.** The check needs the lists. It misses the files of one that the store has lost, and those that a release before 0.5.0 forgot until the table's migration to level 6 has searched for them.

**Tests.** `ImportedValuesTest.aCompactedFileThatIsMissingStopsImportsUntilItsOwnerAcceptsThat`, `MissingOriginalsTest` with the mutation `veiled-original`, `NoPassOverFilesTest` and `FileSetTest.aPageFindsJustTheFilesOfSomeFolders`.
