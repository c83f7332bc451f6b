# A purge sets a build's progress back

The history check demanded that `rows_done` never falls. It fell in two recorded runs, and in several of release 0.4.0, where nobody traced it.
Only `SegmentReset` lowers it, and a purge records that on purpose: the build's sorted pieces hold values of expired files, which the purge must erase. The runbook said so, and the judge did not know.
The short runs in `bin/test` have retentions of 5 and 8 s and purge about every 20 s, so they could fail by chance.

| Option | Why it lost or won |
| --- | --- |
| Report the highest progress so far | The bar would stand still and hide real losses of progress. |
| No purges in the short runs | It weakens the workload. |
| **The judge excuses a fall only across a purge of that table** | A purge with no answer may run up to two minutes late, but only once. |

The judge does not also demand that a planned file had expired by then, since the record does not show the horizon at that moment.

My first form was too lax, as a review showed with two made-up records. A purge with no answer never expired and excused a fall in every later build, and a slow low reading made the judge forget a quick high one that came after the purge. Both are now in the judge's own tests.

## The promise is restored

An outside review listed this as a broken requirement, and it is now fixed. A purge copies each piece that has expired entries through a merge that leaves them out, and reads no data file.
The copy [replaces the piece in one batch](a-lost-store-set-a-builds-progress-back.md). A segment with no expired entry keeps its merged ranges. They are recorded again under new cuts, so that no receipt of an earlier task is taken up. A crash between those two records costs that segment's merge.

**Cost.** The build and the purge both wait for those copies, so a purge during a build needs a worker.

**Tests.** The judge no longer excuses any fall, and its tests of the excuse went with it. `test_progress_may_not_fall_across_a_purge` and `KeptProgressTest.aPurgeTakesOnlyTheExpiredEntriesOutOfAPiece` replace them.
A run with `--upgrade-from` can now fail on a purge by the older release, which has the bug.
