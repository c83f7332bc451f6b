# Trying to break the gate, the checks at first use and the takeovers

All runs were on MinIO or folders, on four cores that several of them shared, so their times say little. Each ran once unless this says otherwise.

## Found

| What | State |
| --- | --- |
| [A commit that had succeeded was called rejected](../bugs/a-forgotten-commit-was-called-rejected.md) once its request id was forgotten | Fixed |
| [A standby never got a task that failed on all workers on duty](../bugs/a-standby-never-got-a-failing-task.md), in two runs of two | Fixed |

## What held

| Trial | Result |
| --- | --- |
| A history check with several stores, seed 7: 25 faults and 51,022 calls | It failed, by the one reply of the first find. All other promises were kept. It was not run again after the fix. |
| Three servers and four buckets behind links that gave 409, 500 and 503 before or after passing on 30% of requests, and that lost, delayed and repeated others | 50 commits, 187 reads and 34 terms agreed with the model |
| Twelve parts of 42 MB and a build, with faults on 40% of the multipart requests | All sampled lookups were right. Two uploads got `unavailable`, as often as a completion's reply was lost. |
| 1,043 callers left while the store was slow and refused 15% of requests | None who stayed got another's error, and all 20 acknowledged commits were there |
| One of two upload stores refused all puts with 503 | The slowest of 374 commits took 1.5 s |
| A data store was empty, another cluster's or its sibling when a worker started | Nothing was written there, and the index was built once the store was back. A stale clone was not tried. |
| Two of three servers froze in turn as they woke a table | The third committed after 3.5 s, and all three then agreed |
| Every request took 2 s from the moment the sequencer died | Three rivals put 8 fences, and committed after 58 s. That was not compared with 0.6.0. |
| `estate/06`, `07`, `terms/01` to `04`, `log/01`, `08`, `10`, `operator/11`, `13`, `18`, `stores/11`, `12`, `14`, `17`, `18`, `20` | They pass. `log/01` first missed its time on overloaded cores (14 s), and took 2.9 s on calmer ones. Their controls were not run. |

`terms/07` fails, and is a known issue. Cleanup was only read: it judges each listed name against the table's state, so a partial listing leaves garbage and dooms nothing more. No node hung in any trial. Nodes of 0.6.0 were not run beside new ones.

## Leads, by reading

- A lake whose keys begin with `catalog/`, `log/` or `nodes/` in a bucket of its own is taken for the cluster's objects by `GatedClient.errandFor`, so builds there are not paced.
- A deadline that passes during the pause before another try of an abort escapes from `S3Upload.close`, and leaves the parts to cleanup.
- A server that is cut off for 45 s is out of the directory until it enters again. `Announcer.outlastLostPanel` would not ask it meanwhile, which matters only if a panel's record is lost just then.
- `LaneStoreTest` relies on a server's word, which lasts 3 s by the real clock.

## As second reader

| Changed | Verdict |
| --- | --- |
| `terms/03`, `terms/04`, `estate/04`, `06`, `07`, `index/90` | As strict: only the mark was added. |
| `LogBudgetTest.aLockedStepTakesTwoRoundTrips`, `ManyWorkersTest` | Stricter: the same bounds, and a further case each. |
| The simulation's `Machine` | It starts workers as real ones now start. No judge changed. |
| `PrefixLimitTest` | The old cases keep their bounds. The bound of 0.2 on refused lookups belongs to a new case. |
| `S3ThrottledReadsTest` | As strict. The deleted case tested a deleted class. |
| `StoreQueuesTest` | Not the same claim: a quick store's fixed ceiling is gone, and the test now asks that late pings lower the limit. The other cases keep their bounds. |
| `LimitedStoreTest`, now `LaneStoreTest` and `PlacesTest` | One property is weaker by design: a request that hangs now keeps its place against its own class and prefix. The others are covered. |

The changes to `rises.sh` and the new `history/10` were not read. `Endpoint.missedProbe` still has no test of its own.
