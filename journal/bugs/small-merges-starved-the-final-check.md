# Small merges starved a build's final check

**Found by** an outside test, `stress/04`. Under 20 small commits a second on a table with nine indexes and one worker, a build stayed `closing` for as long as the writers went on.

**Cause.** There were two, and each alone is harmless.

- `LaneQueue` always served the tasks that go ahead first. Small merges go ahead, since 2929722b, so that a round of settling does not hold them up. The final check's payment of debt does not, and nor does settling.
- Every other job waits for its tasks before it makes more. Merging did not: each index began new merges twice a second, however many were waiting. Once those outran the workers, the queue ahead was never empty.

**Fix.** A lower rank gives way only so often in a row: once among tasks that take no slot, and eight times among those that do, since a long task that comes between brief ones keeps its slot. That also holds for a large build's weighted tasks, which plain ones could starve in the same way.
An index with two quick merges under way begins no more of them. Its runs pile up meanwhile, and the next merge takes up to 128 at once, so the work for each run falls as the rate rises.

**Options.** Sending the payment ahead and the merges behind passes the script, as its finder tried, but only moves the starvation to the merges: 300 tasks still waited. Taking turns alone leaves a queue that grows without end, with a thread and a pin for each merge.

**Tests.** `TaskBoardTest.anEndlessStreamOfBriefTasksStarvesNoOthers`, and `MergeBacklogTest` in the simulation.
