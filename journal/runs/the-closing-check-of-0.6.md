# The closing check of 0.6.0

The product's code has not changed since 87128ad1f. Later commits change the manual, the journal, two mutations, one known issue's script and the simulation's model.

| Check | Result |
| --- | --- |
| 30,000 seeds from 7,000,000 | One failed, [through a mistake of the model](../bugs/what-many-seeds-found.md#seed-7011047-the-model-counted-a-row-that-was-never-stored). With that corrected, the same 30,000 passed. |
| CI's three history checks | Each passed five times in a row, with fresh seeds. |
| [A tester's own checker](faults-before-0.6.md), on a folder and on MinIO | No lost commit and no wrong row in 14,862 calls under 90 faults. It did not judge the promises about time. |
| [The scripts of known bugs](all-scripts-before-0.6.md) | All 358 outside scripts ran on faa75eaed, and 165 of them again on this code. |
| [Mutations](mutations-before-0.6.0.md) | All 348 were caught, 159 of them on this code. |
| [Rolling upgrades from ef6a044d](an-upgrader-and-a-newcomer.md) | They passed on a folder and on MinIO. |
| [The main job by turns](the-main-job-of-0.6.md) | Narrow rows are slower than with both earlier versions, and the customer's files faster. |
| `bin/test-release --all` | It passed. |
| `.ci/run` in a fresh clone of 4fab8745b | It passed in 1,204 s on 32 cores. |

Three of the six parts of `history-check/all` ran, on earlier commits, and passed: both upgrades with engines, and stores that go away under moved clocks. The other three did not run.
Two earlier history checks failed when a fuzzing test had used up the machine's threads, so that no node could start.
