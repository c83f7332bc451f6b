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
