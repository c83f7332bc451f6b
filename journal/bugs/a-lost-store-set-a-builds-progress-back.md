# A lost store set a build's progress back

**Found by** CI's history check with a lost store, at seed 774598. `rows_done` fell from 2,153 to 1,725, and that refused the work that ended at 7c1b0321.

**Cause.** A build's sorted pieces lie in the data stores. A lost one was replaced in place only if it was whole, had all its files and had not been sorted in steps.
For any other, the segment was reset and its sound pieces were recorded again, without that one. [A purge](a-purge-sets-a-builds-progress-back.md) took the same way.
Those records were also submitted one by one. A status read could fall between them, and so could a crash, which would lose every piece of the segment. The run's record is gone, so we do not know which of these it met.

**Fix.** `PieceRenewal` makes the successor first, and the old piece stays recorded until then. The successor counts the same rows: those of expired files follow as a dropped file with no entries.
The reset and all the pieces go into one batch of the log, through `Sequencer.submitTogether`.

| Option | Verdict |
| --- | --- |
| Let the judge excuse a fall after a lost store | It gives the judge an allowance, and hides the reset that a crash can cut in two. |
| Report the highest figure so far | It would hide real losses of progress. |
| Keep two copies of each piece | It doubles a build's writes, and does nothing for a purge. |
| A new record that swaps pieces | It needs level 5, and the check spends half its time at level 3. |
| **The old records in one batch** | Chosen. Nodes of both earlier releases apply them. |

**Cost.** None for a build that meets no loss and no erasure. A piece that was sorted in steps is now sorted again outside the rate limit, as other lost pieces were already.
If a piece has lost a file, its segment's merged ranges are still merged again, since they number the rows differently and hold the expired entries. So `rows_merged` can fall.

**Test.** `KeptProgressTest` reads the progress at every request to the store. All seven cases failed before the change.
My first version of the two lost cases passed without the fix, because the worker had kept a copy of the piece. They now restart the workers.
