# An update becomes whole rows at its commit

**The problem.** A writer that knew only a parcel's status had to send the whole row. It read the row first, and lost whatever another writer had set meanwhile.

| Option | Why it won or lost |
| --- | --- |
| Store the update, and merge when reading | Its commit is as cheap as any. But a row is then spread over files, so an index entry no longer names one position, and no Iceberg client can read the table until it is merged. |
| Merge in settling | The same holds for the tail, and a fresh plan would have to wait for it. |
| Read, merge and write whole rows before the record | Kept. Nothing after the commit knows of updates. |

The first two were modelled and not built.

**Rivals.** The lock checks that no write since the read can share a key. If one does, only the shared keys are merged again, into a further part, and the writer sees no conflict. On a hot key that never ended, so after two tries an update reserves its keys, and commits that share one let it go first, for at most a second. That is the one exception to the rule that writers never wait for each other. No answer rests on the reservation.

**A budget had to rise.** A commit of parts has three or four round trips in turn. One with updates has up to 13, with cold caches and no index: it reads its own part, finds and reads the rows, and writes and loads the merged part. A merge cannot do without the old row, and only the options above move that read elsewhere. `CommitBudgetTest` holds both figures, and commits with no update keep theirs.

**With `latest_by`** the same `MergeRule` decides, so an older update is ignored and lends no value to a later one.

**`WipeGuard` stays.** A whole row that leaves out a column may mean "keep" or "clear", and merging would be a guess. The guard now shares `KeyScanner` and `LostValues` with updates.

**Found before it landed.** An update beside a table's first import missed that rival, since such an import has no key sets.

**Tests.** `LatestByTest`, `MergedWritesTest`, and the mutations `update-rivals`, `update-lock` and `update-removal`, which are caught.
