# Late rows are ignored at their commit

**The problem.** The last commit of a key won, so a scan from 09:00 that arrived after the delivery at 12:00 put the parcel back in transit. The only way round it was to read, compare and commit with a condition, which makes writers conflict. `latest_by` must hold for every writer and reader, at every instant, and no writer may wait for another.

## The options

| Option | A commit pays | Readers pay | What became of it |
| --- | --- | --- | --- |
| Write the part again without its late rows | A read and a put of the part, again whenever a rival comes first | Nothing | Modelled only. It breaks the budget of turns, and an imported file is not ours to rewrite. |
| Commit blind, then commit the displaced rows again | A second commit | Nothing | Modelled only. A late row is live for an instant, and on a hot key the repair never catches up. |
| Commit blind, and decide in settling | Nothing | For each unsettled row that they meet, a lookup of its key in the settled table, and a read of that row's value | Its reads were built and timed: commit 87ef29d7 on the branch `latest-by-in-settling`. |
| Decide before the lock, and record which rows are ignored | A digest and a probe for each key. Only an event older than the window needs a lookup. | Nothing | Kept. |

Deciding in settling has the cheapest commit. It lost because the tail's rule, that a later write of a key supersedes an earlier one, is what lets a lookup stop at the newest part, and a covering index answer with no data file. Each reader would have needed the ranks. It also gives updates nothing, since they must read the row anyway. The prototype makes the extra reads but still answers by the last write, and it prunes none by a part's range of ranks, so its figures overstate what a finished one would cost readers. [The runs](../runs/what-latest-by-costs.md) have both.

## How the winner works

- A value becomes a 64-bit *rank*, which a part carries beside its keys. `MergeRule` alone says which of a key's writes take effect.
- A commit's record lists the positions that are ignored. They are dead from the instant at which they arrive and supersede nothing, so lookups, plans, `/iceberg`, builds and compaction need no ranks.
- `RecentRanks` has the greatest ranks by the digest of their key, and a bound for all other keys. It evicts by rank and not by age, so one row from a clock that is years ahead costs one entry. With one high-water mark for the table, that row would have made every later write look late.
- `Verdicts` judges outside the lock. Each commit appends its effects to a chain, and one that is on its way replays the links that it has not seen, the last few under the lock. So a rival costs a replay in memory, and never a retry. Only a deletion by condition or a give-up makes a commit that has ignored rows start again.
- A delete with a rank leaves a marker of 24 bytes. Markers ride in the record until 32,768 have gathered, and are then merged into sorted runs in the store. They last as long as requests are remembered, since both answer how late something may come.
- Flink deletes a key and writes its row in one commit. Taken singly, the delete would remove the newer row and let the late one in, so the two count as one upsert.

## Wrong guesses

- The first version gave a new sequencer only the table's greatest rank. One fast clock then sent every write after a failover to the index. `PeakKeeper` now stores the few ranks that stand out, and the bound below them.
- A probe in memory looked free in the model. With 9,000 keys a commit, nearly each probe misses the processor's caches, and that was the largest entry of the profile.

## What is left

- A commit must fit a third of the heap, at 100 bytes a row, so a very large import takes several steps.
- If both copies of a run of markers are lost, commits that need it get 503 until it expires. No command gives it up.
- Giving up lost deletes can bring back rows that were ignored.

**Tests.** `LatestByTest`, `LateEventsTest`, `MergedWritesTest`, `CommitBudgetTest`, and the 16 mutations of `MergeMutations` that begin with `late-`, `peaks-` or `markers-`, all of which are caught.
