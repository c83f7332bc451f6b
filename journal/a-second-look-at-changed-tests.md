# A second look at tests that were changed

A reviewer who wrote none of these changes asked of each whether the test itself was wrong, and whether the new one is as strict. All of them stand.

| Change | Was the test wrong? | Is it as strict? |
| --- | --- | --- |
| `ErasureTest` and `ServerTest` leave out `ages/` | Yes. A note is due after 4 s, and no state names it. | Yes. The search for erased values still reads the notes, and the simulation allows a table only one. |
| `ErrorsInTheBackgroundTest` waits without Awaitility | Yes. Awaitility could remove the handler under test. | Yes. Its assertions and its limit are the same. |
| `known-bugs/operator/48` took "cannot tell", and was deleted | Yes. It asked for a success that a server of 0.3.0 cannot confirm. | `FailoverTest` forbids both a false `exists` and a guessed success, though only on a mock. The old script, run again on a real 0.3.0, gets "Cannot tell" and status 6. |
| `RottenImportTest` waits 2 minutes, not 40 s | Yes. Nothing promises 40 s, and the bug was that sums never came. | Yes. With the fix taken out it still fails. |
| The simulation's repairer accepts a refusal once its table is dropped | Yes. Replayed on that commit, seed 649 gets "Pin 8 has ended", which a drop causes. | For a live table, yes. For a dropped one any refusal passes, but no other error. Seed 649 no longer takes that path. |
| The failover check touches its benchmark's heap | Yes. The benchmark could not make the load, which counted against the cluster. | Yes. Limits, rate and the servers' options are the same. This was judged from the code, with no new run. |

`LocalClusterTest.theClustersOwnFolderIsRefusedAsItsStore` had not been seen to fail. It does with its fix taken out.

**The search for flaky tests** found none in `client`, `timeline`, `engine`, `iceberg`, `node` and `cli`. They ran on four cores in three JVMs, in eight, and in six with the first note of ages due after 0.2 s.
