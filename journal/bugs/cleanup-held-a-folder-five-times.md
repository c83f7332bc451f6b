# Cleanup held a folder's names five times

**Found by** `ManyFilesTest`, which lost its server of 128 MiB in one run of three, each time in another command. Two [earlier](a-short-listing-held-a-whole-folder.md) [fixes](a-checkpoint-held-a-part-four-times.md) had each taken the largest thing in one dump.

**How.** We ran the test's commands by hand, and measured the live heap every second, with a dump at each new peak. A server at rest held 70 MB: 20 of its own, 37 of cache and 13 of table. Four things came on top, and no account knew of any:

| What | MB | When |
| --- | ---: | --- |
| A worker's list of 100,000 unnamed objects, as a message, a parser's buffer, a list and two sets | about 40 | Each round of cleanup, which runs by the clock |
| `unerased` listing the whole table's folder, and then buffering 83,200 holders to show 1,000 | about 40 | On request |
| A checkpoint reading back a tail of 45,000 parts in one piece | 25 | Each round of cleanup |
| The unsettled parts themselves, each of which named its file a second time | 20 to 25 | During the imports, and the deletion after them |

Any two were too much, so the command that died was whichever met the round. Our run died in `unerased` with 144 MiB, and its dump has the first two side by side. The failure in `delete` left no dump. It fits the first and the last.

**Fix.** Long folders are listed and judged a stretch at a time, and doomed names are packed like a page's paths. `unerased` and a drop use stretches too. A checkpoint's slices count a commit's parts. Only commits of up to 256 files name them in their key sets. Caches give way to unsettled parts.
With a round of cleanup every 4 s, in place of every 120, the peak went from 107 MB with only the first fix to 89 without the last.

**A wrong guess about a wrong guess.** We had cut slices by parts once before, and dropped it when the server died anyway. It was one of four causes, so no fix could show its worth alone. A series of live sizes showed in three minutes what single dumps had not.

`Stream.concat` under a `limit` pulls from its spliterator, and that buffers all of a `flatMap`'s inner stream.

**Tests.** `ManyFilesTest` now cleans every 5 s, so each command meets a round. `StretchesTest`, `CheckpointFormTest.aCommitCountsForEachOfItsParts` and the simulation's `ManyFilesTest.aRoundOfCleanupTakesEveryStretchOfALongFolder` count.
