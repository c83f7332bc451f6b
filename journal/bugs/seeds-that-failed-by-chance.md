# Seeds that failed by chance

Each change of the code deals CI's 3,000 seeds anew, so a cause that fails one seed in 8,000 fails three changes in ten. [Our own long run](what-many-seeds-found.md) left six such seeds, which replay at 0273521e. An outside run found 19475 and 22750 at 461ac376.

| Seed | Who was wrong | Cause | Fix |
| --- | --- | --- | --- |
| 32425 | The product | [An emptied store was listed as empty](an-emptied-store-was-listed-as-empty.md). | Such a listing is doubted. |
| 25640 | The product | [A repair missed what cleanup had taken](a-repair-missed-what-cleanup-had-taken.md). | It asks whether the table still needs the object. |
| 19475, 39946 | The product | A scan that named no instant got `expired`, since cleanup passed its instant while it waited for settling. | That of `following/08`: the read starts again. The check stays as it was. |
| 37579, 40177 | The oracle | A slot's put was lost. Its server read it from the copy, checkpointed it and trimmed through it. The oracle still demanded the slot before the next. | It demands the slot, or else a checkpoint of that very slot whose trim has taken the copy. |
| 29094 | The ending | It allows 50 verifications, one for each lost run. The only sound worker was still paused for 7 s after the healing, and the one with a stale mount used up all 50. | After an odd worker's error it waits for pauses to end. Every try still counts. |
| 22750 | The ending | The request of a dead operator planned an index after the ending had waited for builds. The ending then retired a store that the build needed. | It waits for builds again, so that one must finish too. |

With only these changes applied to the two old commits, all the seeds passed but 19475 and 39946. A review then found our first form of two checks too lax: one counted no try while any node was paused, and one asked the product whether it had trimmed. The table has the stricter forms.

We had first taken 25640 for a race of the simulation's own actors. The outside run proposed to excuse the `expired` of 19475, which would have hidden a bug.
