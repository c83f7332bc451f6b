# Markers and request ids had no repair

Two testers lost the objects by which commits are judged. Each was made with a twin, and nothing else had been told of it.

| Shown by | What happened | Cause | Fix |
| --- | --- | --- | --- |
| `damage/01` | Giving up a lost run of request ids let a late event bring a deleted row back. | The give-up moves the ledger's horizon, and markers were cut at the same one. | That record keeps the markers. They go once the horizon moves on by age. |
| `damage/02` | A lost copy of markers or request ids was never written again, so a second lost store stopped commits. | The list of what has twins had only vectors, keys and the delete log. | `NamedObjects.allWithTwins` has them, for the background, a repair and a retirement. |
| `damage/03` | One lost upload store took both copies of a large delete's markers. | A commit writes them under its upload's name, and only a merge ever moved them. | With further stores, such a run is merged by itself at once, into the data stores. |
| `suspects/12` (J15) | With both copies lost, commits got 503 for a day, and `repair` said that all was well. | Neither `repair` nor `--give-up` knew the kind. | `CommitMemory` reads receipts and markers alike, names the lost ones, and gives them up. |

I first meant to have `CrowdedTwins` move markers, as it moves vectors. Its record names a run only by its instant, and a merge puts its output at its last input's instant. A move that lost that race would have replaced the merged run with a copy of one input. So the one job that merges markers also moves them.

Giving up markers, or request ids that have markers before them, needs feature level 7, and is refused below it. Until the move, which takes about a second, a large delete's markers have both copies in one upload store, as its keys do. Two copies of markers that share a data store [are moved apart](both-copies-of-merged-markers-shared-a-store.md), but not those of request ids.

**Test.** `LostMarkersTest` has one case for each row.
